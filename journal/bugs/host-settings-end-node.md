# SIGHUP ended a node, and a pod budgeted its host's memory

**Found by** a model that reviewed the code's assumptions, and reproduced by another. Neither wrote any of the code.

**Symptom and cause.** SIGHUP had its default action, which systemd counts as a clean exit, so the unit did not restart the node. The
Kubernetes manifest requested 8 GiB without a limit, so the node budgeted all memory of its host.

**Fix.** A node ignores SIGHUP, and the manifest has a limit equal to its request. No pod was run.

**Test.** `tests/test_signals.py`.

**Cost.** A node in a terminal outlives that terminal.

**Independent test.** A model that did not write the fix closed a node's terminal. The node kept serving, and exited with 0 after SIGTERM.
It ran no pod.
