# Versions and vectors reveal changes of hidden fields

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** On a real node, a patch of a hidden key raised the `version` that a key with `hidden_fields` read.

**Why it is a limit.** The [promise](../../docs/security.md#hidden-fields) covers the fields' values, matches, counts and scores. A version is promised to be the last write's log index,
which `if_version` and tokens rely on. The application computes vectors, so a node cannot tell which fields went into one.
