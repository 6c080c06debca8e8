# A repeated write conflicts if its vector lies between two 32-bit floats (open)

**Found by** a model that tested [the fix for negative zeros](typescript-negative-zero.md), and wrote none of the code.

**How it shows.** A vector is the mean of two 32-bit embeddings. One client puts it with an idempotency key, and a new client repeats the call and gets `idempotency_conflict`, in Python and in TypeScript. The write applies once.

**Cause.** A client sends decimals until its first response, and base64 afterwards. Such a mean often lies exactly between two 32-bit floats. The client rounds it to the even one, while the server rounds its shortest decimal, which is slightly off that point.

**Not fixed.** No attempt was built, because it was found after the last testers had begun. Both clients could round to 32 bits before they write decimals.

**Test.** `test_new_client_repeats_a_write_whose_components_lie_between_two_floats` is an expected failure.
