# A closed standard output ended a command with status 0

**Found by:** models that tested the operator's tools, and wrote none of the code.

**Symptom.** `restore | head -n 1` restored 2 of 4 collections and succeeded. A failed import succeeded too.

**Cause.** Every broken pipe was mapped to success, wherever it had interrupted the command.

**Fix.** Messages to a closed output are discarded, and the command goes on. A command whose output is its work, such as
`export`, ends with status 141.

**Test.** `test_closed_output_neither_stops_a_restore_nor_passes_for_an_export`,
`test_failed_import_is_reported_with_a_closed_output`.

**Cost.** `export | head` fails under `pipefail`, as other programs do.

**Independent test.** A model that did not write the fix ran `backup` and `restore` with a full device, a closed
descriptor and a closed pipe for both outputs. Each either finished its work or exited with 1.
