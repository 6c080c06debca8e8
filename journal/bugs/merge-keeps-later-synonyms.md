# A merge kept synonyms that the backup lacked

**Found by** a model that followed the manual, and wrote none of the code.

**How it showed.** After `restore --tenant acme --merge`, the tenant still had rules that were set after the backup.

**Cause.** The restore visited only the tenants that had rules in the backup.

**Fix.** A merge removes the rules of every other tenant whose documents it has written.

**Test.** `test_merge_removes_the_synonyms_of_exactly_the_restored_tenants`.

**Cost.** One listing of the collection's synonyms. An API key without `search` may not read it, and sends one request for each tenant instead.
