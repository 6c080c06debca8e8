# With syncs of 1.2 s, nodes registered forever

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** After one election of the metadata group, an idle cluster appended about 3 entries per second for the 3 minutes watched. Changes of synonyms and restores failed. Release 0.4.0 does the same.

**Causes.** A node without a leader registers again. That had a timeout of 2 s, and was repeated without checking whether it was still needed. And a replica advanced its durable commit index only while it had no batch in flight,
so a change of synonyms never saw it stored.

**Fix.** The timeout doubles up to 32 s, and a node that has registered once checks again before each repetition. The durable commit index advances with each batch that becomes durable.

**Tests.** `registrations_end_and_synonyms_change_although_every_sync_is_slow` and `the_durable_commit_index_advances_while_a_slow_log_always_has_a_batch_in_flight`.

**Cost.** None measured.
