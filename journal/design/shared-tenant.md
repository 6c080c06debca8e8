# One search of a tenant and a shared tenant

## Problem

Two searches that a client merges have two sets of statistics, and so scores that do not compare. Both tenants may use the same ids, and
every step from the rankings to the validation identifies a hit by its id.

## Decisions

Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| Where the tenants meet | On the coordinator, as separate parts; in one plan with scopes of both; or on the node, as two plans | Two plans on the same views. Separate parts could see two prefixes of one shard's log. One plan would put a tenant into every scope of the main job, and has one vector copy. With two plans, every other option works unchanged, and a third tenant is never located |
| Joint statistics on a node | A first pass that only counts; or a callback | The first plan calls the second when it has its statistics, and both score with the sum. No dictionary is searched twice. The price is two thresholds instead of one |
| Equal ids | A tenant in each candidate; or a prefix on the id | The prefix. Fusion, cursors and identifiers need no change, and a plain search carries no field. Only the node that fetches and validates resolves it |
| Keys | Two keys; actions per tenant; or a list of read-only tenants | `shared_tenants`. Only the reading routes call the check that accepts it. A test sends every route of the OpenAPI document to a shared tenant, and lists those that succeed |

A key's filter applies to the shared tenant too. Exempting it would be convenient for a knowledge base, but would show its internal articles to a public key.
