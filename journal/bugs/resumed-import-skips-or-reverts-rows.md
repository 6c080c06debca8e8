# A resumed import skipped rows, or reverted documents

**Found by:** models that tested the clients and commands, and wrote none of the code.

**Symptom.** A checkpoint was accepted for a recreated collection, another `--tenant`, or an edited file with the same
size and time. A request of the interrupted run arrived after the resumed one had ended, and overwrote later rows.

**Cause.** The checkpoint held only a name, a size and a time. Idempotency keys were random.

**Fix.** It holds a hash of the file and the options, the first write's token, which `resolve_tokens` checks, and a
random id from which the keys derive. It is written before the first request. After a 413 a batch is halved, so that
both runs form the same requests unless the proxy's limit changes. Keys expire, so the checkpoint also dates each
unfinished batch with appends, and after 10 minutes those rows are rejected instead of repeated.

**Test.** The first three tests of `tests/test_import_export.py`.

**Cost.** `--checkpoint` reads the file once more. Earlier releases' checkpoints are refused.
Nodes of format version 1 have no `resolve_tokens`, so in a mixed cluster an import resumes only through upgraded nodes.

**Independent test.** A model that did not write the fix imported 90,000 puts and appends in 66 runs, killing the
command while nodes were killed and paused and reindexes were requested. Each row applied once and in order. [Appends
repeat if a proxy's limit changes](resumed-import-repeats-append-after-limit-changes.md).
