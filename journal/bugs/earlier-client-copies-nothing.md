# The second release's `reembed_documents` copies nothing into a target that was emptied at version 3

**Found by** a model that ran programs of b27c869 on upgraded nodes, and wrote none of the code.

**Symptom.** After `delete_tenant` on the target, a new copy returned normally with 0 of 1,000 documents.

**Cause.** That client sends the source's versions as `external_version`, and ignores conflicts. From version 3 on, a mass deletion keeps external versions.

**Fix.** A node cannot tell these writes from the delayed ones that the rule must refuse, so it still refuses them. But that client's requests have `allow_dot_segments` and no
[declared version](earlier-client-destroys-unknown-fields.md). In such a request, the conflict of a put with `external_version` is an `invalid_request` that says to upgrade, and that client raises it.

**Test.** `test_copy_of_release_2_into_an_emptied_tenant_gets_an_error_that_it_does_not_ignore` sends that client's request.

**Cost.** That client also fails when it repeats a page, until it is upgraded.
