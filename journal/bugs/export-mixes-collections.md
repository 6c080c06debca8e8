# `export` mixed two collections, repeated tenants, or left its output empty

**Found by:** models that tested the clients and commands, and wrote none of the code.

**Symptom.** After an alias moved, the export went on in the new collection. `--tenant b --tenant a --tenant b` wrote b
twice. An export to a link such as `/dev/stdout` replaced the link.

**Cause.** Each page resolved the name again. Tenants were used as given. The temporary file was renamed over the link.

**Fix.** Each page carries a token, which a node refuses for any other collection but accepts after a reindex. It comes
from the change feed, the only source that a key with just `search` has. Cluster version 1 has no feed, so there the
alias is resolved once if the key may list aliases. Tenants are sorted. A link is followed, and one to the standard
output is written as that.

Without a feed, at version 1 or for only `shared_tenants`, the token comes from `resolve_tokens?pin_collection=true`. Earlier releases lack that.

**Test.** The tests of `export` in `tests/test_import_export.py`.

**Cost.** One more request. It counts as a read of the feed, so a purge in the next minute waits up to 10 s.

**Independent test.** A model that did not write the fix ran 39 exports of 30,000 documents while nodes were killed and
reindexes were requested, and others after a restore and on both earlier releases. All were complete. It found [an empty
export after an alias moves](export-empty-after-alias-moves.md). A link whose target does not exist is now refused.

Another such model exported without the feed and the aliases. The export continued through reindexes and a restart, and failed after a restore or another creation.
