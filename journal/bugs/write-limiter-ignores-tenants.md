# One tenant's overload got other tenants' writes refused

**Found by** a model that checked a history against the promises, and wrote none of the code.

**Symptom.** At three times the capacity from one tenant, 2 to 10% of another tenant's 30 writes per second got 429.

**Cause.** All tenants drew on one pool of write credits and one queue.

**Fix.** A tenant with more than an eighth of the recent requests leaves the credits of 32 writes to the others.

**Test.** `writes_of_an_overloading_tenant_get_no_other_write_refused`, which fails without the reserve.

**Cost.** Each single write takes the admission lock up to three more times. Many small tenants together can send a burst of 96 writes instead of 64.

**Independent test.** A model that wrote none of the fix repeated the overload: none of the other tenant's 1,534 writes was refused, against 93 of 874
before.
