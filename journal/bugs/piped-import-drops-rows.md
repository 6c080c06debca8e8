# A piped import dropped rows when `$TMPDIR` filled

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** It exited with 0, lacked up to 230 rows, and joined two customers' texts.

**Cause.** A failed copy lost the bytes that had been taken from the pipe. The detection of the layout ignored the error, and the last pass joined the partial copy to the rest of the pipe.

**Fix.** After one I/O error, every read of the input fails. By reading, a full disk could also tear a line of `--rejects`; a failed append is now truncated, which has no test.

**Tests.** `test_piped_import_fails_if_its_temporary_copy_does_not_fit` in `tests/test_import_completeness.py`.

**Cost.** None measured.
