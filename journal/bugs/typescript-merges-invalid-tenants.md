# Two invalid tenants became one

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** Two names cut within an emoji, or two promises, read and overwrote each other's documents.

**Cause.** `String` and `URLSearchParams` replaced what they could not encode.

**Fix.** [One module converts every argument](rule-values.md).

**Tests.** `typescript/test/values.test.js`, which fails with the client of 0.4.0.

**Cost.** See the rule.
