rule_files: [../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'korvane_archive_missing_dates{instance="titlenet/0"}', values: 0 3x20 0x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="KorvaneArchiveIncomplete", alertstate="firing", instance="titlenet/0"})
        eval_time: 15m
        exp_samples: [{labels: "{}", value: 1}]
      - expr: ALERTS
        eval_time: 25m
        exp_samples: []
