rule_files: [../../../../../monitoring/alerts.yml]
evaluation_interval: 1h
tests:
  - name: An update fires after a week, until it is finalized
    interval: 5m
    input_series:
      - { series: 'kenvat_newest_format_version{job="kenvat"}', values: 5x2050 }
      - { series: 'kenvat_active_format_version{job="kenvat"}', values: 4x2030 5x20 }
    promql_expr_test:
      - { eval_time: 167h, expr: &alerts 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 169h, expr: *alerts, exp_samples: [{ labels: '{alertname="KenvatUpdateNotFinalized"}', value: 1 }] }
      - { eval_time: 170h, expr: *alerts, exp_samples: [] }
