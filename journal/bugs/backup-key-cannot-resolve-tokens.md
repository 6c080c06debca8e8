# After an unfinished restore, a key with only `backup` could not back up

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** Once a restore from a location was interrupted, even one to another cluster, every `backup` to that location ended as `forbidden`.

**Cause.** `backup` asks `resolve_tokens` whether the recorded restore wrote to the collection of the same name, and that route needed `search` or `write`.

**Fix.** It also accepts `backup`. The route changes nothing, and an export already returns tokens.

**Test.** `test_backup_key_suffices_after_an_unfinished_restore_to_another_cluster`, which failed before.

**Cost.** None.

**Independent test.** A model that wrote none of the fix backed up after an interrupted restore and an interrupted drill. The key still could not
search, write, or resolve another collection's tokens.
