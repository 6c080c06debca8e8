# Version 4 tags its metadata

Versions 2 and 3 encoded the metadata by position. Each new field therefore went into a nested extension, or into a side table beside the type that it described.

| Option | Result |
|---|---|
| One more extension | Every feature of this round would add a side table |
| Protocol Buffers | A second definition of every type, and a conversion for each |
| MessagePack with field names, through the existing `serde` derives | Chosen. Names become part of the format, so archives of each release pin them |

`ClusterState` is flat, and `metadata/src/legacy.rs` alone knows the layouts of versions 1 to 3. Metadata commands, checkpoints, health replies and the calls of a forced recovery are tagged.
Shard entries, segments and the messages of searches and writes stay positional, because names would cost time and bytes on every request. They grow by appended variants, and
their stored types are still the in-memory ones.

I did not measure the size or speed of the tagged checkpoint.
