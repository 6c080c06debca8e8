# The commands aborted under injected disk errors

**Found by** a model that tested release 0.4.0, and wrote none of the code. It saw 147 aborts in 717 runs, and did not examine them.

**Causes.** I repeated the injection of errors into `backup`, `restore`, `export` and `import`, and grouped the aborts by their messages.

| Cause | Verdict |
|---|---|
| `write` fails on the runtime's wake-up descriptor | No bug: the injector also hits calls that reach no disk |
| `write` fails on the standard error, and `eprintln!` panics | A bug: a log on a full disk, or a closed pipe, ended a command that could have finished |

**Fix.** The commands print notices with `print_notice`, which ignores a failed write.

**Tests.** `test_commands_finish_although_their_standard_error_is_full` in `tests/test_import_completeness.py`.
