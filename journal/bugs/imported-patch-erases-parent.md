# An imported patch erased the object around a nested column

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** With `--tenant-column organization.id`, a patch turned the stored `organization` into `{}`. A delete with a nested id, or with a null column, was rejected.

**Cause.** Removing a nested value left its emptied parent, which was sent as metadata.

**Fix.** A patch or delete omits each entry that the removals have emptied. An object that was empty in the file stays. A delete also omits null columns.

**Tests.** `test_patch_and_delete_change_no_object_that_held_only_other_columns` in `tests/test_import_cells.py`.

**Cost.** A patch or delete row is parsed twice; not measured.

**What its tester found.** A model that wrote none of the fix found the same below `--metadata-column`, and in a list with an empty element. `patch_sends_no_object_that_held_only_its_text` tests both.
