# A resumed import sent appends whose key had expired

**Found by** a model that tested the clients and commands, and wrote none of the code.

**How it showed.** An import was resumed after 9 minutes, and reached its applied batch of appends after 16. The text was appended twice.

**Cause.** The request had a timeout of zero, but a timeout polls its future once before it looks at the time.

**Fix.** The age is checked before the request is created.

**Tests.** `test_resumed_append_is_not_sent_if_its_key_expires_behind_an_earlier_batch`.

**Cost.** None measured.
