# `export` wrote an empty file when its alias moved

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** An alias moved to an empty multi-tenant collection after the export's first request. The export wrote no
document, with exit status 0.

**Cause.** Only pages carry the token that identifies the collection, and an empty list of tenants needs no page.

**Fix.** After an empty list, `resolve_tokens` checks the token.

**Test.** `test_empty_tenant_list_is_of_the_exported_collection`.

**Cost.** One more request for an empty collection.

**Independent test.** A model that wrote none of the fix moved the alias or replaced the collection before each request of an export. It failed in
every case after the first request, and an empty collection still exports with a limited key.
