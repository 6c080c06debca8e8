# A reindex to `tenant` routing must count its tenants within 30 s (open)

**Found by** a model that reviewed the journal.

**Cause.** The count reads pages of 100,000 tenants in order of name. Segments do not store that order, so each page visits all tenants.

**Partial fix.** A tenant that follows a full page is no longer inserted and removed again. With a million tenants, the request took 3.0 CPU seconds instead of 3.6, in two runs each of a development build.

**Still open.** The time is still quadratic. By extrapolation, the request passes 30 s from about 3 million tenants, and then fails with an error that names the count. That was not run.
