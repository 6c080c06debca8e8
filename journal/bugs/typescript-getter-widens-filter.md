# A filter with getters or inherited keys became `{}`

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** A deletion for one customer deleted another's document.

**Cause.** Any `[object Object]` passed, and JSON carries only own keys.

**Fix.** [One module converts every argument](rule-values.md).

**Tests.** `typescript/test/values.test.js`, which fails with the client of 0.4.0.

**Cost.** See the rule.
