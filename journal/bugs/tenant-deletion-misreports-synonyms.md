# A tenant deletion misreported its second step

## Found by

Four models that tested access, histories, reindexing and the clients, and wrote none of the code.

## How it showed

Without a metadata majority it answered "not applied" after it had deleted every document, or took 30 s with a timeout of 1 s.
Through a node with old metadata, or for a tenant with `/`, it returned 200 and kept the synonyms.

## Cause

The removal of the synonyms was a request of its own, with its own deadline and error, and ignored a failed synchronization. For a
name that is unsafe in a path, the clients sent `delete_by_query`.

## Fix

Both steps share one deadline and one record of progress, and the second needs current metadata. `POST C/delete_tenant` names the
tenant outside the path.

## Test

`a_tenant_deletion_without_a_metadata_majority_reports_its_effect_by_its_deadline` in the simulator's scenarios, and
`test_deleting_a_tenant_removes_its_synonyms` of the Python client.

## Cost

A tenant deletion cannot succeed without a metadata majority, even for a tenant without synonyms.

**Independent test.** A model that did not write the fix checked 48 deletions by text, by negated filter or of a tenant, under
kills, pauses, reindexes and short timeouts. Each repeat succeeded and left the expected count, no deleted tenant kept synonyms,
and no 503 had deleted anything.
