# Beside two hung disks, a write through an alias is not refused at once (open)

**Found by** a model that checked the refusal within 2 s on real processes, and wrote none of the code.

**How it shows.** Two of three volumes are frozen. From 2 s on, writes get `no_quorum` at once. But once for each hang, those through an alias wait for up to 1.9 s, as late as 9 s after the loss. It showed in 5 of 6 rounds. No refused write was applied.

**Cause,** not confirmed. An alias is resolved by a read of the metadata group, which notices its own loss of the majority later.

**Not fixed.** It was found in the last check. No attempt was made, and it has no test.
