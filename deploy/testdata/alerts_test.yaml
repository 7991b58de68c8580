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

  - name: one partner's clock is its own affair, and most partners' is ours
    interval: 1m
    input_series:
      - {series: 'boreal_partner_clock_ahead_seconds{job="boreal", instance="a0", partner="B"}', values: -900x10}
      - {series: 'boreal_partner_clock_ahead_seconds{job="boreal", instance="a0", partner="C"}', values: 0x4 -900x5}
      - {series: 'boreal_clock_ahead_seconds{job="boreal", instance="a0"}', values: 0x4 -900x5}
    promql_expr_test:
      - eval_time: 4m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealPartnersClockDisagrees"}', value: 1}]
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BorealPartnersClockDisagrees"}', value: 2}
          - {labels: '{alertname="BorealTimeWrong"}', value: 1}
          - {labels: '{alertname="BorealClockWrong"}', value: 1}

  - name: a raid of a few seconds, at a follower, names its borrower
    interval: 1m
    input_series:
      - {series: 'boreal_asks_at_floor_total{job="boreal", instance="a0", borrower="C"}', values: 0x30}
      - {series: 'boreal_asks_at_floor_total{job="boreal", instance="a1", borrower="B"}', values: 0x30}
      - {series: 'boreal_asks_at_floor_total{job="boreal", instance="a1", borrower="C"}', values: 0x5 90x24}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 25m
        expr: count by (alertname, borrower) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealLentDownToTheFloor", borrower="C"}', value: 1}]

  - name: an orbit grows stale, and is renewed
    interval: 1m
    input_series:
      - {series: 'boreal_orbit_age_seconds{job="boreal", instance="a0", satellite="imager-0"}', values: 259000+60x19 0+60x9}
      - {series: 'boreal_orbit_age_seconds{job="boreal", instance="a0", satellite="imager-1"}', values: 0+60x30}
    promql_expr_test:
      - {eval_time: 8m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 18m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealStaleOrbits"}', value: 1}]
      - {eval_time: 25m, expr: ALERTS, exp_samples: []}

  - name: a short rush of orders is no alarm, and a long one is
    interval: 1m
    input_series:
      - {series: 'boreal_admission_turned_away_total{job="boreal", instance="a0"}', values: 0 500x9 600+100x10}
    promql_expr_test:
      - {eval_time: 8m, expr: ALERTS, exp_samples: []}
      - eval_time: 18m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealSheddingOrders"}', value: 1}]
