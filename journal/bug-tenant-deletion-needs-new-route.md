# The clients cannot delete some tenants through nodes of earlier releases

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** `delete_tenant("Acme Corp")` raised `not_found` through nodes of format versions 1 and 2, and deleted
nothing.

**Cause.** Both clients send a name that is unsafe in a path to `POST C/delete_tenant`, which those nodes lack.

**Fix.** None; it is a known issue.

**Test.** `test_tenant_with_a_space_is_deleted_through_an_earlier_release` in `tests/known_issues/test_clients.py`, an
expected failure.
