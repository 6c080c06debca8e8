# A boost's filter accepted `undefined`

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** `boosts: [{filter: {assignee: undefined}}]` boosted every hit.

**Cause.** Only the top-level `filter` was checked.

**Fix.** [One module converts every argument](rule-values.md).

**Tests.** `typescript/test/values.test.js`, which fails with the client of 0.4.0.

**Cost.** See the rule.
