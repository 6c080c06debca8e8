# Patches copied memory that nothing counted

**Found by** models that stressed the limits and tested searches, and wrote none of the code.

**How it showed.** 52 bulk requests of 220 KB aborted a node of 2 GiB, because each patch copied 16 KiB of field names. By the code, so would an entry of
version 1 that patches many large documents.

**Cause.** Neither a memtable's size nor an entry's work counted the names, and version 1 has no bound on that work.

**Fix.** A memtable's charge includes the names; the peak is 343 MiB. The work decides an entry's output and cannot change, so the coordinator ends an entry
after 2,048 patched documents, or 64 at version 1.

**Still open.** At version 1, a keyed request is only cut into its 32 parts. The first release answers a retry with `outcome_unknown` if the
first attempt was cut anywhere else. `tests/known_issues/test_remaining_bounds.py` shows it.

**Tests.** That of long field names in `tests/test_resource_bounds.py`, and `an_entry_patches_a_bounded_number_of_documents`.

**Cost.** More commits for large bulk requests of patches, above all at version 1.

**Independent test.** A model that did not write the fix retried keyed requests of 5,000 patches across kills and pauses at versions 1 to 3, also beside both earlier releases. No line changed its version, and each append applied once. It did not test field names.
