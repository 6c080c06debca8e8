# The TypeScript client reads arguments after the call has returned

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** Concurrent calls of `setSynonyms` that reused one options object wrote to the last tenant. After an alias had moved, `deleteByQuery` used a filter that the caller had changed since. An emptied array ended `writeBulk` early.

**Cause.** Options and selections were kept by reference, and encoded for each attempt.

**Fix.** Each call copies its options and its selection before its first `await`, and `writeBulk` copies an array or a set and encodes its first 4 MiB at once. Later lines, and any other iterable, are still read line by line. The first fix copied the array but not its lines, and an iterator's request only at its first step; its tester found both.

**Tests.** `sends each argument as it was at the call`.

**Cost.** None measured.

**Failed attempts.** Encoding a whole array at the call blocked the event loop for 12 s on 30,000 vectors, and exhausted a heap of 256 MB.
