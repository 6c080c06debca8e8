# A deletion without a value for `text` deleted by its filter alone

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** `{text: undefined, filter: {status: "closed"}}` deleted every closed ticket. Python did the same for `None`.

**Cause.** An undefined field counted as absent.

**Fix.** [One module converts every argument](rule-values.md).

**Tests.** `typescript/test/values.test.js`, which fails with the client of 0.4.0.

**Cost.** See the rule.
