# The clients cannot delete some tenants through nodes of earlier releases

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** `delete_tenant("Acme Corp")` raised `not_found` through nodes of format versions 1 and 2, and deleted
nothing.

**Cause.** Both clients send a name that is unsafe in a path to `POST C/delete_tenant`, which those nodes lack.

**Fix.** After `not_found`, both clients delete by query, as they did before, and then remove the tenant's synonyms. Nodes of format
version 1 have no mass deletion at all.

**Test.** `test_tenant_with_a_space_is_deleted_through_an_earlier_release` in `tests/test_client_faults.py`, for the Python client.

**Cost.** Up to three more requests through such a node.

**Independent test.** A model that did not write the fix deleted four such tenants and their synonyms with the Python client through nodes
of versions 2 and 3, and found nothing.

Another such model deleted tenants with a space, `/`, `#`, `?` and `%20` in their names through a mixed cluster, and found nothing.
