# Run with: promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: the disk alerts stay while a full disk no longer changes
    interval: 1m
    input_series:
      - { series: 'raftsearch_disk_headroom_bytes{instance="a"}', values: "6000-100x60 0x180" }
      - { series: 'raftsearch_disk_full{instance="a"}', values: "0x60 1x180" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="RaftsearchDiskFilling"}', value: 1 }
          - { labels: '{alertname="RaftsearchDiskFull"}', value: 1 }
