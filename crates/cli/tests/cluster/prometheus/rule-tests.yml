rule_files: [../../../../../monitoring/alerts.yml]
evaluation_interval: 1m
tests:
  - name: A short restart fires nothing, and a zone is down only with its last node
    interval: 1m
    input_series:
      - { series: 'up{job="kenvat", instance="a1"}', values: 1 0 1 0x9 }
      - { series: 'up{job="kenvat", instance="a2"}', values: 1x6 0x5 }
      - { series: 'up{job="kenvat", instance="b1"}', values: 1x12 }
      - { series: 'up{job="other", instance="c"}', values: 0x12 }
      - { series: 'kenvat_ready{job="kenvat", instance="a2"}', values: 1x6 stale }
      - { series: 'kenvat_ready{job="kenvat", instance="b1"}', values: 1x12 }
      - { series: 'kenvat_is_in_zone{job="kenvat", instance="a2", zone="a"}', values: 1x6 stale }
      - { series: 'kenvat_is_in_zone{job="kenvat", instance="b1", zone="a"}', values: 0x12 }
      - { series: 'kenvat_is_in_zone{job="kenvat", instance="b1", zone="b"}', values: 1x12 }
    promql_expr_test:
      - { eval_time: 2m, expr: 'count_over_time(ALERTS{alertstate="firing"}[3m])', exp_samples: [] }
      - eval_time: 6m
        expr: &alerts count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="KenvatNodeDown"}', value: 1 }]
      - eval_time: 9m
        expr: *alerts
        exp_samples:
          - { labels: '{alertname="KenvatNodeDown"}', value: 2 }
          - { labels: '{alertname="KenvatZoneDown"}', value: 1 }

  - name: A disk that fills quickly fires after an hour, and lasting refusals after ten minutes
    interval: 1m
    input_series:
      - { series: 'kenvat_disk_available_bytes{job="kenvat", instance="fast"}', values: 1000-3x70 }
      - { series: 'kenvat_disk_available_bytes{job="kenvat", instance="slow"}', values: 1000-2x70 }
      - { series: 'kenvat_shard_overloaded_calls_total{job="kenvat"}', values: 0+600x30 18000x40 }
    promql_expr_test:
      - { eval_time: 5m, expr: *alerts, exp_samples: [] }
      - { eval_time: 30m, expr: *alerts, exp_samples: [{ labels: '{alertname="KenvatCallsRefused"}', value: 1 }] }
      - { eval_time: 70m, expr: *alerts, exp_samples: [{ labels: '{alertname="KenvatDiskFilling"}', value: 1 }] }
