# `toJSON` bypassed the check of a filter

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** A deletion whose condition was an id class around `undefined` was sent as `{}`, and deleted 100 of 100 documents.

**Cause.** The result of `toJSON` was never checked.

**Fix.** [One module converts every argument](rule-values.md).

**Tests.** `typescript/test/values.test.js`, which fails with the client of 0.4.0.

**Cost.** See the rule.
