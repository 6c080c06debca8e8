# A caching proxy served replaced and deleted documents

**Found by** a model that tested the clients and commands, and wrote none of the code.

**How it showed.** Behind Varnish with its default settings, a get returned the first version of a document for 120 s after its patch and its deletion.

**Cause.** No response of the API had `Cache-Control`.

**Fix.** Every response has `Cache-Control: no-store`, except the console's files.

**Tests.** `test_responses_forbid_caching`.

**Cost.** 25 bytes for each response.
