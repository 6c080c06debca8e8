# A node that was suspended for 15 minutes applied a write again

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** Three first attempts waited in the socket buffers of a paused node, and the clients' retries succeeded elsewhere. When the
node resumed after 15 min 20 s, it reverted an edit, deleted a new document and restored a deleted one.

**Cause.** A request's deadline begins when the node reads it, and by then its idempotency key had expired.

**Fix.** The accept loop reads `CLOCK_BOOTTIME` four times a second. After a gap of 2 minutes, the node closes every connection that is open or
accepted in the next second, before polling it again, and refuses the writes of handlers that were interrupted. A suspended client has the
same problem, so both clients stop retrying 10 minutes after the first attempt that may have applied.

A time of issue in each request was rejected, because a client with a wrong clock could then not write at all.

**What remains.** A proxy that holds a request for over 15 minutes, a hypervisor that hides a pause from the guest's clocks, and a suspension that
begins between the last check and the start of the deadline.

**Tests.** `test_request_from_before_a_long_suspension_is_discarded`, `test_write_is_not_retried_after_its_key_may_have_expired`. The Rust client's
limit has no test.

**Cost.** One clock reading for each poll of a connection, and two for each write. A node is unavailable for 1 s more after such a suspension.

**Independent test.** A model that did not write the fix suspended one of three nodes with the default timeout for over 2 minutes, with puts on 100
open and 3,500 queued connections. None was applied. It did not try the clients' limit.
