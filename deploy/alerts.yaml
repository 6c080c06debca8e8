# Prometheus alerting rules for nodes that are scraped under the job `raftsearch`.
groups:
  - name: raftsearch
    rules:
      - alert: RaftsearchNodeDown
        expr: up{job="raftsearch"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer, so its shards have one replica fewer."
      - alert: RaftsearchShardWithoutLeader
        expr: raftsearch_raft_leaderless_replicas > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader, so their shards refuse writes."
      - alert: RaftsearchShardHalted
        expr: raftsearch_raft_halted_replicas > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have halted because their logs diverged."
      - alert: RaftsearchDamagedReplica
        # The counter appears with its first increment, which `increase` does not see.
        expr: >-
          increase(raftsearch_raft_damaged_replicas_total[1h]) > 0
          or (raftsearch_raft_damaged_replicas_total unless raftsearch_raft_damaged_replicas_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data and rebuilds it from its peers. Check its disk."
      - alert: RaftsearchDiskRepairs
        expr: increase(raftsearch_parity_repairs_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} repaired a damaged block from its own redundancy. Check its disk."
      - alert: RaftsearchFrequentElections
        expr: sum(increase(raftsearch_raft_leader_timeouts_total[5m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Leaders keep timing out. Check the network and the disks."
      - alert: RaftsearchFailingRequests
        expr: >-
          sum(rate(raftsearch_http_requests_total{operation!="other",status=~"5.."}[5m]))
          / sum(rate(raftsearch_http_requests_total{operation!="other"}[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of searches, reads and writes fail."
      - alert: RaftsearchOverloaded
        expr: >-
          sum by (instance) (rate(raftsearch_admission_refusals_total[5m])
          or rate(raftsearch_http_requests_total{status="429"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses requests because of load."
      - alert: RaftsearchSlowSearches
        expr: >-
          histogram_quantile(0.99, sum by (le) (
          rate(raftsearch_http_request_duration_seconds_bucket{operation="search"}[5m]))) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The search p99 is {{ $value | humanizeDuration }}."
      - alert: RaftsearchSlowDisk
        expr: histogram_quantile(0.99, rate(raftsearch_wal_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The fdatasync p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: RaftsearchApplyLag
        expr: raftsearch_raft_unapplied_bytes > 64 * 1024 * 1024
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} applies its logs more slowly than it receives them."
      - alert: RaftsearchFailingIndexBuilds
        # The counter appears with its first increment, which `increase` does not see.
        expr: >-
          increase(raftsearch_index_build_failures_total[10m]) > 0
          or (raftsearch_index_build_failures_total unless raftsearch_index_build_failures_total offset 10m)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write segments. Check its disk space."
      - alert: RaftsearchDiskFilling
        # The prediction alone would clear once the disk is full, because its usage then stops growing.
        expr: raftsearch_disk_full > 0 or predict_linear(raftsearch_disk_headroom_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, or will be within 6 hours."
      - alert: RaftsearchDiskFull
        expr: raftsearch_disk_full > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Delete data, enlarge the disk or add nodes."
      - alert: RaftsearchApplyStalled
        expr: raftsearch_raft_stalled_replicas > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have stopped applying their logs. Check its log."
      - alert: RaftsearchCheckpointFailing
        expr: raftsearch_raft_failing_checkpoints > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} cannot write checkpoints. Check its log."
      - alert: RaftsearchWalGrowing
        expr: raftsearch_wal_growing > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The WAL of {{ $labels.instance }} is not truncated, because checkpoints fail or a follower lags."
      - alert: RaftsearchUnrepairedReplica
        expr: raftsearch_raft_unrepaired_replicas > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} damaged replicas on {{ $labels.instance }} have not been rebuilt from their peers."
      - alert: RaftsearchReplicasDiffer
        expr: raftsearch_disputed_replicas > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} differ from their peers, and no majority decides."
      - alert: RaftsearchUnreadyReplicas
        expr: raftsearch_unready_replicas > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are recovering or lag behind their leaders."
      - alert: RaftsearchIncompleteShards
        expr: raftsearch_incomplete_shards > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards that {{ $labels.instance }} leads have fewer voting replicas than their collections ask for."
      - alert: RaftsearchStalledDisk
        expr: raftsearch_raft_slow_disk > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is too slow to lead shards, or hangs."
      - alert: RaftsearchRelayedLink
        expr: raftsearch_relayed_peers > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} peers only through another node. Check its links."
      - alert: RaftsearchBlockedSnapshot
        expr: raftsearch_blocked_snapshots > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The snapshots of {{ $value }} replicas do not fit on the disk of {{ $labels.instance }}."
      - alert: RaftsearchUnfinishedDrop
        expr: raftsearch_unfinished_drops > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The drop of {{ $value }} collections has not finished. Start their nodes, or run raftsearch recover."
      - alert: RaftsearchUnfinishedRecovery
        expr: raftsearch_unfinished_recovery > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "A forced recovery has not finished. If its command has ended, repeat raftsearch recover."
      - alert: RaftsearchUnfinishedRestore
        expr: raftsearch_unfinished_restores > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A restore has not finished. If its command has stopped, repeat it or run raftsearch cancel-restore."
      - alert: RaftsearchStandbyLagging
        expr: raftsearch_standby_lag_seconds > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A standby is behind its source, or in its first copy. Read the log of raftsearch follow, or start it."
      - alert: RaftsearchUpgradeRequired
        expr: raftsearch_upgrade_required > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses requests until the upgrade from an earlier release has finished."
      - alert: RaftsearchDroppedLogLines
        expr: increase(raftsearch_log_dropped_lines_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops log lines, because its standard error is closed, stalled or full."
      - alert: RaftsearchCertificateExpiring
        expr: raftsearch_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate {{ $labels.file }} of {{ $labels.instance }} expires within 30 days."
