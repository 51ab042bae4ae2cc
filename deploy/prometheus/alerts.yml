# Each alert is labelled with the promise that is broken or at risk. Tarn's nodes must be scraped as the job "tarn".
groups:
  - name: tarn-saved
    rules:
      - alert: TarnWritesNotSaved
        expr: |
          sum by (region) (rate(tarn_server_heartbeats_total{outcome="failed"}[2m])) > 0
          and sum by (region) (rate(tarn_server_heartbeats_total{outcome=~"saved|spared"}[1m])) == 0
        for: 1m
        labels: {promise: saved, severity: page}
        annotations:
          summary: "The log takes no writes from {{ $labels.region }}. It needs the log nodes of two regions."
          runbook: docs/runbook/regions.md#a-region-is-lost
      - alert: TarnLogCopiesBehind
        expr: tarn_log_copies_behind > 0
        for: 10m
        labels: {promise: saved, severity: page}
        annotations:
          summary: "{{ $labels.node }} lacks saved writes, so one more failure stops writing. Its log says why."
          runbook: docs/runbook/log-nodes.md#a-log-node-waits-or-refuses
      - alert: TarnLogNodeBenched
        expr: max by (log_node) (tarn_log_benched) == 1
        for: 2m
        labels: {promise: saved, severity: ticket}
        annotations:
          summary: "{{ $labels.log_node }} is slow, and the log saves without it. `tarn status` says whether its disk or its links are."
          runbook: docs/runbook/log-nodes.md#a-log-node-is-slow-or-a-link-is-cut
      - alert: TarnLogNodeSlow
        expr: max by (log_node) (tarn_log_slow) == 1
        for: 1m
        labels: {promise: saved, severity: page}
        annotations:
          summary: "{{ $labels.log_node }} is slow and can't be spared, so writes wait for it."
          runbook: docs/runbook/log-nodes.md#a-log-node-is-slow-or-a-link-is-cut
      - alert: TarnLogLinkBad
        expr: tarn_log_link_round_trip_seconds > 0.25
        for: 2m
        labels: {promise: saved, severity: ticket}
        annotations:
          summary: "The link from {{ $labels.region }} to {{ $labels.to }} is slow or cut."
          runbook: docs/runbook/log-nodes.md#a-log-node-is-slow-or-a-link-is-cut
      - alert: TarnLogNodeWaiting
        expr: tarn_log_waiting == 1
        for: 3m
        labels: {promise: saved, severity: page}
        annotations:
          summary: "{{ $labels.node }} can't show that its disk has every saved write. `tarn status` says what it waits for."
          runbook: docs/runbook/log-nodes.md#a-log-node-waits-or-refuses
      - alert: TarnLogNodeRefusing
        expr: tarn_log_copies_refusing > 0
        labels: {promise: saved, severity: page}
        annotations:
          summary: "{{ $labels.node }} holds saved writes that their leader has lost, and has stopped following it."
          runbook: docs/runbook/log-nodes.md#a-log-node-waits-or-refuses
      - alert: TarnLogDiskDamaged
        expr: |
          tarn_log_copies_damaged > 0 or increase(tarn_log_repairs_total[30m]) > 0
          or (tarn_log_repairs_total > 0 and process_uptime_seconds < 1800)
        labels: {promise: saved, severity: ticket}
        annotations:
          summary: "{{ $labels.node }} found damage in its copy of the log. Check its disk."
          runbook: docs/runbook/log-nodes.md#a-log-disk-is-damaged
      - alert: TarnLogLost
        expr: tarn_controller_log_lost == 1
        for: 1m
        labels: {promise: saved, severity: page}
        annotations:
          summary: "{{ $labels.node }} finds the control log gone, or not the one that it was. The servers may hold the last copies."
          runbook: docs/runbook/lost-log.md#the-log-is-lost
      - alert: TarnDatasetLogFault
        expr: max(tarn_controller_datasets_faulty) > 0
        for: 1m
        labels: {promise: saved, severity: page}
        annotations:
          summary: "The logs of {{ $value }} datasets have lost records, or can't save writes."
          runbook: docs/runbook/lost-log.md#a-datasets-log-is-at-fault
      - alert: TarnTopicChanged
        expr: increase(tarn_controller_topic_repairs_total[30m]) > 0
        labels: {promise: saved, severity: ticket}
        annotations:
          summary: "Something changed a topic's settings or copies, and {{ $labels.node }} put them back. Its log names the topic."
          runbook: docs/runbook/lost-log.md#a-datasets-log-is-at-fault
      - alert: TarnStrayTopics
        expr: tarn_controller_topics_stray > 0
        for: 10m
        labels: {promise: saved, severity: ticket}
        annotations:
          summary: "{{ $value }} topics hold records that the control state doesn't know. They are kept."
          runbook: docs/runbook/lost-log.md#a-datasets-log-is-at-fault
      - alert: TarnDiskAlmostFull
        expr: tarn_disk_free_bytes / tarn_disk_size_bytes < 0.1
        for: 5m
        labels: {promise: saved, severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its disk left."
          runbook: docs/runbook/other-alerts.md

  - name: tarn-written
    rules:
      - alert: TarnReplicaCorrupt
        expr: |
          increase(tarn_server_corrupt_replicas_total[30m]) > 0
          or (tarn_server_corrupt_replicas_total > 0 and process_uptime_seconds < 1800)
        labels: {promise: written, severity: ticket}
        annotations:
          summary: "{{ $labels.node }} found a damaged replica and is copying it again. Check its disk."
          runbook: docs/runbook/other-alerts.md

  - name: tarn-forward
    rules:
      - alert: TarnSessionsRefused
        expr: sum by (region) (rate(tarn_gateway_requests_seconds_count{outcome="SESSION_AHEAD"}[2m])) > 0
        for: 5m
        labels: {promise: forward, severity: ticket}
        annotations:
          summary: "Reads in {{ $labels.region }} are refused because no replica has caught up with their sessions."
          runbook: docs/runbook/other-alerts.md

  - name: tarn-one-version
    rules:
      - alert: TarnClockWrong
        expr: abs(tarn_log_clock_skew_seconds) > 1
        for: 5m
        labels: {promise: one-version, severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.node }} is {{ $value | humanizeDuration }} off the log's."
          runbook: docs/runbook/other-alerts.md#a-clock-is-wrong
      - alert: TarnLogTimeInDoubt
        expr: tarn_log_clock_in_doubt == 1
        for: 2m
        labels: {promise: one-version, severity: page}
        annotations:
          summary: "Most regions' clocks don't bear out the time of {{ $labels.node }}, so pushes as of a time are refused."
          runbook: docs/runbook/other-alerts.md#a-clock-is-wrong
      - alert: TarnRegionBehind
        expr: tarn_controller_datasets_behind > 0 and tarn_controller_active == 1
        for: 10m
        labels: {promise: one-version, severity: ticket}
        annotations:
          summary: "{{ $labels.region }} can't serve the current version of {{ $value }} datasets."
          runbook: docs/runbook/other-alerts.md
      - alert: TarnPushStuck
        expr: max(tarn_controller_pushes_sealed) > 0
        for: 2h
        labels: {promise: one-version, severity: ticket}
        annotations:
          summary: "A finished push is not being activated. `tarn status` shows which region it waits for."
          runbook: docs/runbook/other-alerts.md
      # A dataset counts as pushed daily once it has had four pushes in eight days.
      - alert: TarnPushMissed
        expr: >-
          changes(max by (dataset) (tarn_dataset_last_pushed_version)[26h:10m]) == 0
          and changes(max by (dataset) (tarn_dataset_last_pushed_version)[8d:1h]) >= 4
          and on (dataset) tarn_dataset_last_pushed_version
        labels: {promise: fresh, severity: ticket}
        annotations:
          summary: "{{ $labels.dataset }} is usually pushed every day, and has had no push for 26 hours."
          runbook: docs/runbook/other-alerts.md

  - name: tarn-served
    rules:
      - alert: TarnPartitionsUnserved
        expr: tarn_controller_partitions_unserved > 0
        for: 1m
        labels: {promise: served, severity: page}
        annotations:
          summary: "No replica in {{ $labels.region }} serves {{ $value }} partitions. Their reads cross regions."
          runbook: docs/runbook/servers.md#replace-a-server
      - alert: TarnPartitionsEndangered
        expr: tarn_controller_partitions_endangered > 0
        for: 5m
        labels: {promise: served, severity: ticket}
        annotations:
          summary: "{{ $value }} partitions in {{ $labels.region }} are down to one replica."
          runbook: docs/runbook/servers.md#replace-a-server
      - alert: TarnRegionsUnhealthy
        expr: max(tarn_controller_regions_healthy) < 3
        for: 2m
        labels: {promise: served, severity: page}
        annotations:
          summary: "Only {{ $value }} regions are healthy. The others are lost, impaired or drained."
          runbook: docs/runbook/regions.md#a-region-is-lost
      - alert: TarnReadsFailing
        expr: |
          sum by (region) (rate(tarn_gateway_requests_seconds_count{outcome=~"UNAVAILABLE|INTERNAL|CORRUPT"}[2m]))
          / sum by (region) (rate(tarn_gateway_requests_seconds_count[2m])) > 0.001
        for: 2m
        labels: {promise: served, severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the gateway requests in {{ $labels.region }} fail."
          runbook: docs/runbook/other-alerts.md
      - alert: TarnReadsShed
        expr: |
          sum by (region) (rate(tarn_read_shed_total[2m]))
          / sum by (region) (rate(tarn_read_requests_total[2m])) > 0.01
        for: 5m
        labels: {promise: served, severity: ticket}
        annotations:
          summary: "Servers in {{ $labels.region }} shed reads: they are overloaded, or a dataset is over its quota."
          runbook: docs/runbook/other-alerts.md
      - alert: TarnReadsSlow
        expr: histogram_quantile(0.99, sum by (region, le) (rate(tarn_read_latency_seconds_bucket[2m]))) > 0.005
        for: 10m
        labels: {promise: served, severity: ticket}
        annotations:
          summary: "The servers' read p99 in {{ $labels.region }} is {{ $value | humanizeDuration }}."
          runbook: docs/runbook/other-alerts.md
      - alert: TarnGatewayDown
        expr: up{job="tarn", role="gateway"} == 0
        for: 1m
        labels: {promise: served, severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} is down."
          runbook: docs/runbook/other-alerts.md
      - alert: TarnNodeDown
        expr: up{job="tarn"} == 0 or tarn_ready == 0
        for: 10m
        labels: {promise: served, severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
          runbook: docs/runbook/other-alerts.md
      - alert: TarnCertificateExpiring
        expr: min(tarn_certificate_expiry_seconds) - time() < 30 * 86400
        labels: {promise: served, severity: ticket}
        annotations:
          summary: "A node's certificate expires in {{ $value | humanizeDuration }}. Run `tarn security renew`."
          runbook: docs/runbook/other-alerts.md
      - alert: TarnUnmonitored
        expr: absent(tarn_controller_active == 1)
        for: 2m
        labels: {promise: served, severity: page}
        annotations:
          summary: "No active controller is scraped, so most other alerts can't fire."
          runbook: docs/runbook/other-alerts.md

  - name: tarn-lag
    rules:
      - alert: TarnControlStateStale
        expr: max by (region) (tarn_server_control_lag_ms) > 10000
        for: 1m
        labels: {promise: lag, severity: page}
        annotations:
          summary: "Servers in {{ $labels.region }} can't tell whether a version is current, so the lag they report grows."
          runbook: docs/runbook/other-alerts.md

  - name: tarn-fresh
    rules:
      - alert: TarnLagging
        expr: max by (region) (tarn_server_lag_ms) > 10000
        for: 1m
        labels: {promise: fresh, severity: page}
        annotations:
          summary: "A serving replica in {{ $labels.region }} may lack writes that are more than 10 s old."
          runbook: docs/runbook/other-alerts.md
      - alert: TarnDatasetOutgrown
        expr: tarn_controller_datasets_outgrown > 0 and tarn_controller_active == 1
        labels: {promise: fresh, severity: page}
        annotations:
          summary: "{{ $value }} datasets have outgrown the servers of {{ $labels.region }}. In most regions, that stops their writes."
          runbook: docs/runbook/servers.md#servers-are-out-of-room
      - alert: TarnServerFull
        expr: tarn_server_replicas_out_of_room > 0
        for: 1m
        labels: {promise: fresh, severity: page}
        annotations:
          summary: "{{ $labels.node }} has no room for what {{ $value }} replicas have to store."
          runbook: docs/runbook/servers.md#servers-are-out-of-room
      - alert: TarnFeedBehind
        expr: max by (dataset, topic) (tarn_ingest_behind_seconds) > 300
        for: 5m
        labels: {promise: fresh, severity: page}
        annotations:
          summary: "{{ $labels.dataset }} is {{ $value | humanizeDuration }} behind the topic {{ $labels.topic }}."
          runbook: docs/runbook/other-alerts.md#a-feed-is-behind
      - alert: TarnFeedDown
        expr: up{job="tarn-feeds"} == 0
        for: 5m
        labels: {promise: fresh, severity: page}
        annotations:
          summary: "The `tarn ingest` at {{ $labels.instance }} doesn't answer. If it has stopped, its last line says why."
          runbook: docs/runbook/other-alerts.md#a-feed-is-behind

  - name: tarn-converged
    rules:
      - alert: TarnReplicaHalted
        expr: tarn_server_replicas_halted > 0
        labels: {promise: converged, severity: page}
        annotations:
          summary: "{{ $labels.node }} has halted {{ $value }} replicas, and keeps their files. `tarn status` says why."
          runbook: docs/runbook/servers.md#a-replica-has-halted
      - alert: TarnServerTrouble
        expr: tarn_controller_troubles > 0
        for: 15m
        labels: {promise: converged, severity: ticket}
        annotations:
          summary: "Servers in {{ $labels.region }} have stuck replicas or stray files. `tarn status` says why."
          runbook: docs/runbook/servers.md#a-replica-has-halted
      - alert: TarnRecordsSkipped
        expr: sum(increase(tarn_server_skipped_records_total[30m])) > 0
        labels: {promise: converged, severity: ticket}
        annotations:
          summary: "A writer saved malformed records, which every replica skips. The leaders' logs name them."
          runbook: docs/runbook/other-alerts.md
