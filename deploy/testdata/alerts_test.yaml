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

  - name: a keeper or spare that lags for half an hour is named, unless the nation has halted
    interval: 1m
    input_series:
      - {series: 'boreal_keeper_level{job="boreal", instance="a0", station="Annex"}', values: 1x9 0x60}
      - {series: 'boreal_halted{job="boreal", instance="a0"}', values: 0x45 1x20}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertname="BorealKeeperOrSpareLags", alertstate="firing"}', exp_samples: []}
      - eval_time: 42m
        expr: count by (alertname, station) (ALERTS{alertname="BorealKeeperOrSpareLags", alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealKeeperOrSpareLags", station="Annex"}', value: 1}]
      - {eval_time: 50m, expr: 'ALERTS{alertname="BorealKeeperOrSpareLags"}', exp_samples: []}

  - name: keepers may lack the log for as long as a base takes to cross
    interval: 1m
    input_series:
      - {series: 'boreal_keepers_have_log{job="boreal", instance="a0"}', values: 1 0x205 1x3}
    promql_expr_test:
      - {eval_time: 2h, expr: 'ALERTS{alertname="BorealKeepersLackTheLog", alertstate="firing"}', exp_samples: []}
      - eval_time: 200m
        expr: count by (alertname) (ALERTS{alertname="BorealKeepersLackTheLog", alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealKeepersLackTheLog"}', value: 1}]

  - name: missing stations are not blamed on the replicas, and hide no fault of theirs
    interval: 1m
    input_series:
      - {series: 'boreal_raft_leader{job="boreal", instance="a0"}', values: 1x9 0x5}
      - {series: 'boreal_raft_leader{job="boreal", instance="a1"}', values: 0x15}
      - {series: 'boreal_ready{job="boreal", instance="a0"}', values: 1 0x14}
      - {series: 'boreal_ready{job="boreal", instance="a1"}', values: 1 0x14}
      - {series: 'boreal_awaits_stations{job="boreal", instance="a0"}', values: 0 1x8 0x5}
      - {series: 'boreal_awaits_stations{job="boreal", instance="a1"}', values: 0 1x4 0x9}
    promql_expr_test:
      - {eval_time: 0m, expr: ALERTS, exp_samples: []}
      - eval_time: 4m
        expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealTooFewStations", severity="critical"}', value: 1}]
      - eval_time: 9m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BorealTooFewStations"}', value: 1}
          - {labels: '{alertname="BorealReplicaDown", instance="a1"}', value: 1}
      - eval_time: 14m
        expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealNoLeader"}', value: 1}]

  - name: a follower that alone awaits the stations is down
    interval: 1m
    input_series:
      - {series: 'boreal_raft_leader{job="boreal", instance="a0"}', values: 1x5}
      - {series: 'boreal_ready{job="boreal", instance="a0"}', values: 1x5}
      - {series: 'boreal_ready{job="boreal", instance="a1"}', values: 0x5}
      - {series: 'boreal_awaits_stations{job="boreal", instance="a1"}', values: 1x5}
    promql_expr_test:
      - eval_time: 4m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealReplicaDown"}', value: 1}]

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

  - name: the leader loses a replica
    interval: 1m
    input_series:
      - {series: 'boreal_raft_leader{job="boreal", instance="a0"}', values: 1x10}
      - {series: 'boreal_replicas_down{job="boreal", instance="a0"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealReplicaOutOfTouch"}', value: 1}]

  - name: a few elections are borne, and many are not
    interval: 1m
    input_series:
      - {series: 'boreal_raft_term{job="boreal", instance="a0"}', values: 1x15 2 3 4 5 5 6 7 8 9}
    promql_expr_test:
      - {eval_time: 20m, expr: ALERTS, exp_samples: []}
      - eval_time: 24m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealLeaderKeepsChanging"}', value: 1}]

  - name: a replica stops applying its log
    interval: 1m
    input_series:
      - {series: 'boreal_raft_unapplied_entries{job="boreal", instance="a0"}', values: 100x4 101x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealReplicaBehind"}', value: 1}]

  - name: the nation halts
    interval: 1m
    input_series:
      - {series: 'boreal_halted{job="boreal", instance="a0"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealHalted"}', value: 1}]

  - name: the copy falls over a minute behind
    interval: 1m
    input_series:
      - {series: 'boreal_copy_lag_seconds{job="boreal", instance="a0"}', values: 60x4 61x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealCopyLags"}', value: 1}]

  - name: the mandate is revoked on one satellite
    interval: 1m
    input_series:
      - {series: 'boreal_revoked_satellites{job="boreal", instance="a0"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealRevoked"}', value: 1}]

  - name: a partner's news is over ten seconds old
    interval: 1m
    input_series:
      - {series: 'boreal_feed_lag_seconds{job="boreal", instance="a0", partner="B"}', values: 10x4 11x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealPartnerStale"}', value: 1}]

  - name: a partner forks its log
    interval: 1m
    input_series:
      - {series: 'boreal_partner_incidents_total{job="boreal", instance="a0", partner="B"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealPartnerMisbehaves"}', value: 1}]

  - name: a partner's station is down, and then one of the nation's own
    interval: 1m
    input_series:
      - {series: 'boreal_unreachable_stations{job="boreal", instance="a0", whose="partners"}', values: 1x10}
      - {series: 'boreal_unreachable_stations{job="boreal", instance="a0", whose="own"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealOwnStationUnreachable"}', value: 1}]

  - name: a satellite falls silent
    interval: 1m
    input_series:
      - {series: 'boreal_silent_satellites{job="boreal", instance="a0"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealSatelliteSilent"}', value: 1}]

  - name: a plan lacks the nation's segment
    interval: 1m
    input_series:
      - {series: 'boreal_plans_total{job="boreal", instance="a0", segment="in"}', values: 0+5x10}
      - {series: 'boreal_plans_total{job="boreal", instance="a0", segment="left_out"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealLeftOutOfAPlan"}', value: 1}]

  - name: a shortage counts only once orders are refused
    interval: 1m
    input_series:
      - {series: 'boreal_quota_short_satellites{job="boreal", instance="a0"}', values: 1x20}
      - {series: 'boreal_orders_ended_total{job="boreal", instance="a0", state="refused", reason="no_time"}', values: 0x4 1+1x15}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 18m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealQuotaShort"}', value: 1}]

  - name: answers begin to take a second
    interval: 1m
    input_series:
      - {series: 'boreal_order_wait_seconds_bucket{job="boreal", instance="a0", le="0.1"}', values: 0+100x4 400x10}
      - {series: 'boreal_order_wait_seconds_bucket{job="boreal", instance="a0", le="1"}', values: 0+100x15}
      - {series: 'boreal_order_wait_seconds_bucket{job="boreal", instance="a0", le="+Inf"}', values: 0+100x15}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 13m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealSlowAnswers"}', value: 1}]

  - name: requests are turned away for minutes
    interval: 1m
    input_series:
      - {series: 'boreal_api_turned_away_total{job="boreal", instance="a0", sort="orders"}', values: 0x4 1+1x10}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 13m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealOverloaded"}', value: 1}]

  - name: the replicas' checksums differ
    interval: 1m
    input_series:
      - {series: 'boreal_checksum_mismatches_total{job="boreal", instance="a0"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealLedgersDiffer"}', value: 1}]

  - name: a satellite's elements grow old
    interval: 1m
    input_series:
      - {series: 'boreal_stale_orbits{job="boreal", instance="a0"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealStaleOrbits"}', value: 1}]

  - name: a replica that is out of touch silences nothing
    interval: 1m
    input_series:
      - {series: 'boreal_ready{job="boreal", instance="a0"}', values: 1x10}
      - {series: 'boreal_ready{job="boreal", instance="a1"}', values: 0x10}
      - {series: 'boreal_raft_leader{job="boreal", instance="a0"}', values: 1x10}
      - {series: 'boreal_raft_leader{job="boreal", instance="a1"}', values: 0x10}
      - {series: 'boreal_copy_lag_seconds{job="boreal", instance="a0"}', values: 200x10}
      - {series: 'boreal_copy_lag_seconds{job="boreal", instance="a1"}', values: 0x10}
      - {series: 'boreal_unreachable_stations{job="boreal", instance="a0", whose="own"}', values: 2x10}
      - {series: 'boreal_unreachable_stations{job="boreal", instance="a1", whose="own"}', values: 0x10}
    promql_expr_test:
      - eval_time: 5m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BorealCopyLags"}', value: 1}
          - {labels: '{alertname="BorealOwnStationUnreachable"}', value: 1}
          - {labels: '{alertname="BorealReplicaDown"}', value: 1}

  - name: while no replica is ready, the leader still says why
    interval: 1m
    input_series:
      - {series: 'boreal_ready{job="boreal", instance="a0"}', values: 0x10}
      - {series: 'boreal_raft_leader{job="boreal", instance="a0"}', values: 1x10}
      - {series: 'boreal_unreachable_stations{job="boreal", instance="a0", whose="own"}', values: 2x10}
    promql_expr_test:
      - eval_time: 5m
        expr: count by (alertname) (ALERTS{alertname="BorealOwnStationUnreachable", alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealOwnStationUnreachable"}', value: 1}]

  - name: a nation whose replicas are all dead has no leader
    interval: 1m
    input_series:
      - {series: 'up{job="boreal", instance="a0"}', values: 0x10}
      - {series: 'up{job="boreal", instance="a1"}', values: 1x4 0x5}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{severity="critical"}', exp_samples: []}
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
        exp_samples: [{labels: '{alertname="BorealNoLeader"}', value: 1}]
