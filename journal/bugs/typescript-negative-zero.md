# The TypeScript client's repeated write conflicted if its vector had a negative zero

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** A `put` with the vector `[0.8, -0]` ended as `outcome_unknown`. Another client repeated it with the same idempotency key, and got `idempotency_conflict`.

**Cause.** A client sends arrays until it knows that the cluster accepts base64. JSON writes `-0` as `0`, while base64 kept the sign, so the two operations differed.

**Fix.** The base64 form has `0` too.

**Test.** "encodes a negative zero as the same number in arrays and in base64" failed before.

**Cost.** None.
