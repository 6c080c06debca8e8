# A resumed import lacked rejected rows after a power loss

**Found by** a model that tested other testers' fixes, and wrote none of them. It wrote this fix.

**Symptom.** After five power losses of the import's machine, `--rejects` had 227 of 300 rows, and zero bytes in place of the others.

**Cause.** The [synced checkpoint](resumed-import-repeats-appends.md) counted rejections that were not synced.

**Fix.** With `--checkpoint`, that file and its directory are synced first.

**Test.** `test_import_syncs_each_checkpoint`.

**Cost and limit.** Two more syncs for a batch with rejections. Those of the interrupted batch can be listed twice.

**Independent test.** A model that wrote none of the fix cut the power of the import's volume five times in each of ten imports. Each file had all 300 rejected rows,
at most four of them twice.
