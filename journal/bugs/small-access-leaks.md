# Three small leaks and a lockout

**Found by** a model that tested access control, and wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a multilingual collection, the matches of `run` revealed a hidden `metadata.language` | The indexed stems follow that value | A `text` is a 403 for such a key there. Equal matches would need a second index without the language | `hidden_language_decides_no_match` |
| A tenant's write-only key listed all collections | The route checked no action | Without `collections`, the list is empty unless the key has no `tenants` and can read. A 403 was tried first, but the LangChain store lists collections with such keys | `tenant_key_reaches_no_other_tenant`, which had an exception for it |
| A secret that was given as a key's id was logged | The log has each failed request's path | The logged path ends before a secret's prefix | `keys_work_on_every_node_until_they_expire_or_are_revoked` |
| `admin-key.next` got 401 while its directory was unreadable | `Path::exists` takes every error for an absent file | It is absent only if the lookup succeeds beside `admin-key` | `admin_key_rotates_without_a_restart_or_a_refused_request` |

**Cost.** The console suggests no collection to a tenant's key that has no `collections`.

**Independent test.** A model that did not write the fix read the change and the callers that list collections, and reran the four original cases,
which pass. It tried no other inputs.
