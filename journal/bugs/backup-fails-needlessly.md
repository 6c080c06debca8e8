# A backup or restore failed although it could finish

**Found by:** models that tested the operator's tools, and wrote none of the code.

**Symptom.** A dropped collection failed the backup of all. S3 errors were retried 10 times instead of for an hour. A
slow upload of a first page let the export expire. A restore needed a key for the whole cluster, and could not write ids
such as `./faq.md` to a mixed cluster. After a rollback, 0.1.0 could not read the location.

**Cause.** Each of these paths lacked its case.

**Fix.** A collection that was not named and is gone is skipped. Retries have only the time limit. The next page is read
before an upload, and renews the export. The node count is optional. Such ids go to one node with the parameter, and
then without. A backup of only version 1 collections has a version 1 manifest.

**Test.** The tests of the dropped collection, S3's failures, the limited keys and the mixed cluster in
`tests/test_backup.py`. The slow first page takes over two minutes, and was checked only with its script.

**Cost.** None.

**Independent test.** A model that did not write the fix took 12 backups while nodes were killed and paused, used keys
that are limited to one collection, and alternated the commands of two releases on one location. None failed. It did not
try S3's retries, slow uploads or mixed clusters.
