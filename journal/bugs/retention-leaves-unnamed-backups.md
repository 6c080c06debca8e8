# `--keep` left an erased tenant's text, and could not free a full location

**Found by** two models that followed the manual, and wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| After the recipe for an erased tenant, its text was still in `objects/` | `--keep` silently keeps the backups of dropped collections and earlier series | It prints their ids, and the recipe says to delete them. They may be the only copy of other data, so the command does not |
| With every manifest deleted, each backup still failed for lack of space | Unused objects were deleted only after a successful backup | `--keep` deletes them first too |

**Tests.** `test_keep_names_the_backups_outside_its_series_and_frees_them_once_they_are_deleted` and `test_keep_deletes_unused_objects_before_it_stores_new_ones`.

**Cost.** `--keep` lists the objects and reads the manifests twice.
