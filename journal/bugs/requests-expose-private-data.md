# Requests expose or keep what they were meant to hide or remove

**Found by** models that tried a help desk's work on release 0.5.0, and wrote none of the code. The tests are in `tests/test_private_data.py`, and each failed on that release.

| Request | Cause | Fix | Rejected option |
|---|---|---|---|
| A search with `field_weights` matched notes of weight 0 | The request's map replaced the collection's | `add_default_weights` completes the map once, on the entry node, from version 6 on. Searches, counts, scrolls and deletions share it | Merging wherever a weight is read, in 9 places. A slot's owner would then have merged its own, older defaults into a forwarded search |
| `hidden_fields: ["text.*"]` hid nothing | A name is compared literally | A `*`, surrounding spaces and a name longer than any field are a 400. The rise to version 6 makes the stored keys with such names unconfirmed | Wildcards. They would silently change what the stored keys may read, and every use of a hidden name would need a pattern |
| A patch of `"requester.email": null` kept the address | A patch names top-level keys, and a filter names paths | From version 6 on, a shard refuses a dotted key whose prefix is a stored object or list, also in `add` and `remove` | Editing the nested value. A path through a list of objects has no single meaning for a new value. Refusing every dotted key would break the documents whose keys are flat, such as `http.method` |
| An import joined private and public comments | It took the text of every element | A row with a privacy marker is rejected, until `--private-comments` says what to do | Separating them by default. A key that hides `text.comments` would then have shown the new field |
| `backup --keep` left an erased tenant in a versioned bucket | A DELETE only adds a marker there | The command reads the version ids of the newest manifest and of a deleted one, and says what remains | Deleting the versions. `object_store` cannot list them, and versioning is often the operator's protection against such deletions |

A name that quoted-printable breaks inside `<…>`, before a quoted line, is found again. The `>` there may end a tag or quote the line, so a further decoder tries the second reading. It runs only on texts that have such a break. The test is
`a_name_that_is_broken_inside_angle_brackets_before_a_quoted_line_makes_a_document_undecided`.

**What remains.** The privacy markers are a list of the keys of common help desks, so a comment with another marker counts as public. A patch of `requester` leaves a separate top-level key `requester.email`.
