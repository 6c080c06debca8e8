# Reasons of errors

## Problem

The three clients and the `backup` command told causes apart by matching messages, and two of them extracted numbers from one. A reworded message would have made a client
report an applied write as rejected, or a wrong base URL as an absent document.

## Design

An error has an optional `reason`, and a value for the three reasons that need one. The entry node sets both, so no peer message and no stored output changes.

| Option | Result |
|---|---|
| A new `code` for each cause | Breaks every program that handles today's code |
| `reason`, with the clients falling back to the message | Keeps the parsing that it was to remove |
| `reason` alone | Chosen. The new clients need nodes of 0.6.0, which the upgrade's order already gives. The messages keep their wording for clients of 0.5.0, and `tests/test_error_reasons.py` pins both |

## Not done

- `Error::is_version_refusal` still reads the message, because the metadata group returns that error in an entry's output.
- `import` removes the prefix `line N:` from a message that it shows, and the checkers of the simulator match the causes that messages name.
- Inside a node, `collection_not_found` still also means a frozen, split or reindexed shard (`StaleRoute::is_fence`), and a shard has no single state enum.
