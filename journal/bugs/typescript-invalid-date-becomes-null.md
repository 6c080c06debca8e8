# An invalid Day.js date removed a key

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** A patch with it removed `due`, and a filter with it matched the tickets without that key.

**Cause.** Its `toJSON` returns null, which was sent.

**Fix.** [One module converts every argument](rule-values.md).

**Tests.** `typescript/test/values.test.js`, which fails with the client of 0.4.0.

**Cost.** See the rule.
