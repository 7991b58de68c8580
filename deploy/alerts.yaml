# Example Prometheus alerts for one nation. Scrape /metrics on each of its
# replicas under one job. Durations suit a mission clock at real speed.
# A follower that is not ready may export an old ledger, so no minimum counts it.
groups:
  - name: boreal
    rules:
      - alert: BorealReplicaDown
        expr: up{job=~"boreal.*"} == 0 or (boreal_ready == 0 unless on (job, instance) (boreal_awaits_stations == 1 unless on (job) boreal_raft_leader * boreal_ready == 1))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. Restart no other replica until it is back."
          runbook: docs/runbook.md#a-lost-disk

      - alert: BorealReplicaOutOfTouch
        expr: max by (job) (boreal_replicas_down * boreal_raft_leader) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The leader can't count on {{ $value }} of the nation's replicas. Among three, one more failure stops the nation."
          runbook: docs/runbook.md#a-lost-disk

      - alert: BorealNoLeader
        expr: (max by (job) (boreal_raft_leader * boreal_ready) == 0 unless on (job) boreal_raft_leader * boreal_awaits_stations == 1) or max by (job) (up{job=~"boreal.*"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The nation has no leader, and takes no orders.
          runbook: docs/runbook.md#a-lost-disk

      - alert: BorealTooFewStations
        expr: max by (job) (boreal_awaits_stations) == 1 unless on (job) boreal_raft_leader * boreal_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Too few of the nation's own stations take its copy, so it confirms nothing. Leave the replicas running.
          runbook: docs/runbook.md#too-few-stations

      - alert: BorealLeaderKeepsChanging
        expr: max by (job) (delta(boreal_raft_term[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: Elections keep recurring. Look for a starved machine, a slow disk or a bad link between replicas.
          runbook: docs/runbook.md#slow-answers

      - alert: BorealReplicaBehind
        expr: boreal_raft_unapplied_entries > 100
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't keep up with what is committed."
          runbook: docs/runbook.md#slow-answers

      - alert: BorealHalted
        expr: max by (job) (boreal_halted) == 1
        labels: {severity: critical}
        annotations:
          summary: The nation has stopped granting. Its ledger is an old copy, or its key is stolen.
          runbook: docs/runbook.md#a-halt

      - alert: BorealCopyLags
        expr: min by (job) (boreal_copy_lag_seconds unless on (job, instance) boreal_ready + boreal_raft_leader == 0) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Most of the nation's keepers lack its newest records, so it confirms no order.
          runbook: docs/runbook.md#too-few-stations

      - alert: BorealRevoked
        expr: max by (job) (boreal_revoked_satellites) > 0
        labels: {severity: critical}
        annotations:
          summary: "The partners have revoked the nation's mandate on {{ $value }} satellites."
          runbook: docs/runbook.md#a-stolen-key

      - alert: BorealCutOff
        expr: max by (job) (boreal_partner_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No partner can be heard. The nation goes on with its own quota and stations.
          runbook: docs/runbook.md#being-cut-off

      - alert: BorealPartnerStale
        expr: min by (job, partner) (boreal_feed_lag_seconds unless on (job, instance) boreal_ready + boreal_raft_leader == 0) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The news from {{ $labels.partner }} is {{ $value | humanizeDuration }} old."
          runbook: docs/runbook.md#being-cut-off

      - alert: BorealPartnerMisbehaves
        expr: max by (job, partner) (increase(boreal_partner_incidents_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.partner }} has signed or relayed something that no honest nation would."
          runbook: docs/runbook.md#a-stolen-key

      - alert: BorealKeeperOrSpareLags
        expr: max by (job, station) (boreal_keeper_level) == 0 unless on (job) boreal_halted == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Station {{ $labels.station }} is down or lacks the nation's newest records, so it can't be a keeper."
          runbook: docs/recovery.md#when-one-fails

      - alert: BorealKeepersLackTheLog
        expr: max by (job) (boreal_keepers_have_log) == 0 unless on (job) boreal_halted == 1
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "Most keepers lack the nation's log, so a loss of the replicas' disks would need the partners' vote."
          runbook: docs/recovery.md#the-log

      - alert: BorealOwnStationUnreachable
        expr: min by (job) (boreal_unreachable_stations{whose="own"} unless on (job, instance) boreal_ready + boreal_raft_leader == 0) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the nation's own stations can't be reached."
          runbook: docs/runbook.md#a-missed-pass

      - alert: BorealSatelliteSilent
        expr: min by (job) (boreal_silent_satellites unless on (job, instance) boreal_ready + boreal_raft_leader == 0) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} satellites have missed their last passes. Orders there run only if they come back."
          runbook: docs/runbook.md#a-missed-pass

      - alert: BorealLateAtTheCutoff
        expr: sum by (job) (increase(boreal_cutoff_slack_seconds_bucket{le=~"2(.0)?"}[30m])) > 0.05 * sum by (job) (increase(boreal_cutoff_slack_seconds_count[30m]))
        labels: {severity: warning}
        annotations:
          summary: Over one segment in twenty leaves with two seconds or less to its cutoff.
          runbook: docs/runbook.md#a-missed-pass

      - alert: BorealLeftOutOfAPlan
        expr: sum by (job) (increase(boreal_plans_total{segment="left_out"}[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A station sealed a plan without the nation's segment.
          runbook: docs/runbook.md#a-missed-pass

      - alert: BorealOrdersMissTheirWindows
        expr: max by (job, reason) (increase(boreal_orders_ended_total{state=~"expired|executed", reason=~"missed|no_pass|no_key|no_record|cut_short|no_time_to_slew|under_cost|too_dark|off_time|time_unsure"}[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Saved orders have ended as {{ $labels.reason }}."
          runbook: docs/runbook.md#a-missed-pass

      - alert: BorealQuotaShort
        expr: min by (job) (boreal_quota_short_satellites unless on (job, instance) boreal_ready + boreal_raft_leader == 0) > 0 and on (job) max by (job) (rate(boreal_orders_ended_total{state="refused", reason=~"no_time|no_energy|no_storage|lender_blocked"}[10m])) > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "Orders are refused for want of quota, and the next hour is nearly spent on {{ $value }} satellites."
          runbook: docs/runbook.md#being-cut-off

      - alert: BorealStaleOrbits
        expr: max by (job) (boreal_stale_orbits) > 0
        labels: {severity: warning}
        annotations:
          summary: "The elements of {{ $value }} satellites are over three days old."
          runbook: docs/runbook.md#orbits-and-closures

      - alert: BorealSlowAnswers
        expr: histogram_quantile(0.99, sum by (job, le) (rate(boreal_order_wait_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of orders wait {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#slow-answers

      - alert: BorealOverloaded
        expr: sum by (job, sort) (rate(boreal_api_turned_away_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests of the sort {{ $labels.sort }} are being turned away."
          runbook: docs/runbook.md#slow-answers

      - alert: BorealLedgersDiffer
        expr: sum by (job) (increase(boreal_checksum_mismatches_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "The replicas' ledgers have differed. Keep any disk that was set aside, and report it."
          runbook: docs/runbook.md#what-to-watch
