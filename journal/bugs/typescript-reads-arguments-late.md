# The TypeScript client reads arguments after the call has returned

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** Concurrent calls of `setSynonyms` that reused one options object wrote to the last tenant. After an alias had moved, `deleteByQuery` used a filter that the caller had changed since. An emptied array ended `writeBulk` early.

**Cause.** Options and selections were kept by reference, and encoded for each attempt.

**Fix.** Each call copies its options, its selection and its array before its first `await`. The lines of a bulk write are still encoded one by one, so that a large one needs no second copy.

**Tests.** `sends each argument as it was at the call`.

**Cost.** None measured.
