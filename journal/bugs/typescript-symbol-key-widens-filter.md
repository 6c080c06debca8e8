# A filter with a symbol key became `{}`

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** `deleteByQuery({filter: {[Op.or]: …}})` deleted the whole tenant.

**Cause.** Only `Object.entries` was checked and sent.

**Fix.** [One module converts every argument](rule-values.md).

**Tests.** `typescript/test/values.test.js`, which fails with the client of 0.4.0.

**Cost.** See the rule.
