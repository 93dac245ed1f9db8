rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 5m
tests:
  - interval: 5m
    input_series:
      # After two days, those that are slow have 8 days or more left, and the others 4.
      - {series: 'korvane_disk_free_bytes{instance="slow"}', values: 2880-1x600}
      - {series: 'korvane_disk_free_bytes{instance="fast"}', values: 1728-1x600}
      - {series: 'korvane_archive_free_bytes{instance="slow"}', values: 6336-1x600}
      - {series: 'korvane_archive_free_bytes{instance="archive"}', values: 1728-1x600}
      - {series: 'korvane_export_timestamp_seconds{instance="stale"}', values: 0x600}
      - {series: 'korvane_audit_timestamp_seconds{instance="fresh"}', values: 0x287 86400x312}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 23h
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 48h
        exp_samples:
          - {labels: '{alertname="KorvaneDiskFilling", instance="fast"}', value: 1}
          - {labels: '{alertname="KorvaneDiskFilling", instance="archive"}', value: 1}
          - {labels: '{alertname="KorvaneExportStale", instance="stale"}', value: 1}
