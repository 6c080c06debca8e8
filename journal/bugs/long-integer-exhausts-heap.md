# An integer of 16 digits makes the TypeScript client exhaust its heap

**Found by** a model that tested the clients. It wrote none of the code.

**How it showed.** Reading 48 MB of documents with a time in microseconds aborted Node.js at a heap of 1 GiB. With milliseconds, it took 59 MiB.

**Cause,** from reading. Any 16 digits, even in a text, send the whole response to `lossless-json`. That parser builds strings one character at a time, and the documents keep those unflattened strings.

**Fix.** Every response goes to `JSON.parse`. One pass before it turns the unsafe integers outside strings into marked strings.

**Failed attempt.** A regular expression for a whole string overflowed its stack on 4 million escapes.

**Test.** `test_typescript_reads_integers_of_16_digits_in_linear_memory`, which was an expected failure.
