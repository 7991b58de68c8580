rule_files: [../alerts.yaml]
evaluation_interval: 15s
tests:
  - name: one silent partner is no cut, and two are
    interval: 1m
    input_series:
      - {series: 'boreal_partner_reachable{job="boreal", instance="a0", partner="B"}', values: 0x10}
      - {series: 'boreal_partner_reachable{job="boreal", instance="a0", partner="C"}', values: 1x4 0x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealCutOff"}', value: 1}]

  - name: a leader that is not ready is no leader
    interval: 1m
    input_series:
      - {series: 'boreal_raft_leader{job="boreal", instance="a0"}', values: 1x10}
      - {series: 'boreal_ready{job="boreal", instance="a0"}', values: 1x4 0x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BorealNoLeader"}', value: 1}
          - {labels: '{alertname="BorealReplicaDown"}', value: 1}

  - name: segments get late, and an order misses its window
    interval: 1m
    input_series:
      - {series: 'boreal_cutoff_slack_seconds_count{job="boreal", instance="a0"}', values: 0+20x20}
      - {series: 'boreal_cutoff_slack_seconds_bucket{job="boreal", instance="a0", le="2"}', values: 0x10 5+5x9}
      - {series: 'boreal_orders_ended_total{job="boreal", instance="a0", state="expired", reason="missed"}', values: 0x15 1x4}
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - eval_time: 20m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BorealLateAtTheCutoff"}', value: 1}
          - {labels: '{alertname="BorealOrdersMissTheirWindows"}', value: 1}
