# Racing appends leave the later vector

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** Two appends with vectors leave both texts beside the second one's vector. It was reproduced on a real node.

**Why it is a limit.** The promise is that new text never has an old vector, and the last text and the vector come from one write. A node never sees what a
vector was computed from: these two requests equal, byte for byte, those of one writer that embeds the whole thread after each comment. To refuse the second, or to remove its
vector, would break that writer and the promise that concurrent patches never conflict. A writer states its base with `if_version`, or
[embeds afterward](../../docs/changes.md#appending-and-editing-lists).

This judgement was wrong, and version 5 [refuses such patches](racing-appends-keep-one-vector.md).
