# Running peers dialed an adopted node at its old host name

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** With host names in `--initial-cluster` and IP addresses in `--advertise-addr`, an empty directory that was adopted at another port was not ready after 40 s.

**Cause.** A node prefers the address in its settings, unless exactly that string is a former address. Only the advertised spelling became one.

**Fix.** Once a peer's recorded address changes, a process no longer dials the one in its settings.

**Test.** `test_running_peers_follow_an_adoption_although_their_settings_have_a_host_name`.

**Cost.** A process whose settings already have another name for the new address dials the advertised one instead, until its next start.
