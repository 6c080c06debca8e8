# A node that had not joined held requests without naming the cause

**Found by** a model that followed the manual as a new user, and one that tested API keys. Neither wrote any of the code.

**How it showed.** While a founder had never started, `raftsearch status` and the health route waited 30 to 60 s, and did not name that node. The lookup of an API key took 1 s despite a shorter `timeout_ms` in a body above 256 KiB.

**Cause.** Every request waited for the end of the start-up until its deadline, and only the log said what that waited for. A lookup precedes the reading of a large body, so it assumed a timeout of 1 s.

**Fix.** Once the start-up logs that it waits for other nodes, requests fail at once with that cause. A lookup whose timeout is not known yet does not wait for the start-up, and a node that renews its lease on the keys no longer waits for silent peers.

**Tests.** `test_health_names_a_founder_that_never_started`, and the case of `test_lookup_of_an_api_key_ends_by_the_deadline` that was an expected failure.

**Cost.** In the second before a node has joined, a stored key without a known timeout gets a 503 instead of waiting.
