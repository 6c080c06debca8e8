# A purge raced with a reindex and with a late derivation

**Found by** a model that read the code of release 0.4.0.

**How it showed.** By reading: a reindex that began during a purge could copy old files, and a late founder could link a child's purged files again.

**Cause.** The purge checked for a reindex only at its start, and a derivation ignored the purge's minimum index.

**Fix.** The purge checks again at its end, and a derivation below that index is refused.

**Tests.** None. I did not reproduce either race.

**Cost.** None measured.
