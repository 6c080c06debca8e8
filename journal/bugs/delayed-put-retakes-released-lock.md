# A delayed put took a released S3 lock back

**Found by** a model that reviewed the code, and wrote none of it.

**How it showed.** A backup's first put of the lock was delayed. Another backup took the lock over, deleted the first one's objects, and released the lock. The put then succeeded, and so did the first backup, without its objects.

**Cause.** An ETag may be a hash of the content, and every free lock had the content `null`.

**Fix.** Every put of the lock has a new random number, also that of a free lock. Earlier releases read the new content as a free lock.

**Test.** `test_no_delayed_put_matches_a_later_content_of_the_lock`.

**Cost.** None. The commands of release 0.4.0 still write `null`.
