# A date after the year 9999 was compared as a string

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** `$lte: new Date(8.64e15)` matched nothing.

**Cause.** Its ISO form has a sign and six digits, which is no timestamp.

**Fix.** [One module converts every argument](rule-values.md).

**Tests.** `typescript/test/values.test.js`, which fails with the client of 0.4.0.

**Cost.** See the rule.
