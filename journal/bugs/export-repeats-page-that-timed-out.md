# `export` of many tenants failed over a slow link

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** At 5 Mbit/s, 800 documents of 120 KB were exported from one tenant, but not from 16.

**Cause.** The first pages of 16 tenants share the link, and a page that timed out was repeated at the same size.

**Fix.** Such a page shrinks to an eighth, as one that is too large does.

**Test.** `test_export_shrinks_a_page_that_times_out`, which failed before.

**Cost.** A cluster that stays down ends an export up to five minutes later.

**Independent test.** A model that wrote none of the fix exported the 16 tenants over the same link in 223 s.
