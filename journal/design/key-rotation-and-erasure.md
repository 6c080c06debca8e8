# The backup action, erased tenants and admin key rotation

None of these has a cost to measure. The rejected options were not built.

## The backup action

A backup needed `admin` and `search`, so a nightly job's key could drop every collection. `backup` allows exactly the four reads that
the command sends. A test tries every route of the OpenAPI document with such a key. Version 1 cannot decode the
action, so creating the key needs cluster version 2.

## Erased tenants

A restore brought back tenants that had been deleted after the backup.

| Option | Result |
|---|---|
| The cluster remembers deleted tenants | A restore often follows the loss of that cluster. Deleting a tenant is also the documented first step of restoring it |
| Only an option of `restore` | Kept for read-only repositories, but someone has to remember the list during an outage |
| Rewriting the backups | Every chunk of every backup may hold the tenant, and an interrupted rewrite endangers the only copy |
| **A marker in the repository** | Chosen. Every restore reads it, and it does not hold the name |

A marker covers all collections, since re-embedding and `--as` change names. It covers later backups too: a rule by time would
depend on clocks and on a backup that is in progress. A restore prints what it left out, so a reused name is noticed.

## Admin key rotation

The key was read once, and nodes accepted one, so every client failed on some nodes during a rolling restart.

| Option | Result |
|---|---|
| Store it in the metadata group | The admin key is the one that works without that group's majority |
| Two lines in `admin-key` | `--api-key-file` and `$(< admin-key)` read the same file |
| `admin-key` and `admin-key.previous` | The first step changes two files, and the old key fails if they arrive in the wrong order |
| **`admin-key` and `admin-key.next`** | Chosen. Each step changes one file, and a leftover `admin-key.next` equals the new key |

Nodes poll the files instead of waiting for SIGHUP, because a mounted secret changes without a signal. Requests now compare with stored
hashes, where each hashed the admin key again.
