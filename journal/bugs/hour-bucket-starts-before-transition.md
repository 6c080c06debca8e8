# An hour's bucket started inside the previous one

**Found by** a model that read the code while it tested searches.

**Symptom.** In `Australia/Lord_Howe`, whose offset changes by 30 minutes, 02:45 on the day of the change was counted under 01:30.

**Cause.** The time was rounded down with its own offset, past the transition.

**Fix.** Such a bucket starts at the transition.

**Test.** `intervals_follow_the_time_zone` in `model/src/buckets.rs`.

**Cost.** One more lookup of an offset. While nodes of two releases answer, that half hour can have two buckets.

## Other leads of that reading

| Lead | Outcome, from the code |
|---|---|
| A cursor repeats a document whose `group_by` value is patched between pages | The cursor lists groups, and the document now stands for another group. No group repeats |
| `wiht` does not match the stop word `with` | Intended, since most short words are near a stop word. The manual now says so |

**Independent test.** A model that wrote none of the fix compared every minute around 14 transitions of eight zones with Python's `zoneinfo`. It found
no difference.
