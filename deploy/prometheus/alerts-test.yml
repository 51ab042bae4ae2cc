# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: A short lag is quiet, and a lasting one pages
    interval: 1m
    input_series:
      - {series: 'tarn_server_lag_ms{region="east"}', values: 900 30000 900 900 900}
      - {series: 'tarn_server_lag_ms{region="west"}', values: 900 30000 90000 150000 210000}
    promql_expr_test:
      - expr: count by (region) (ALERTS{alertname="TarnLagging", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{region="west"}', value: 1}]
  - name: Failed appends page only when none is saved
    interval: 15s
    input_series:
      - {series: 'tarn_server_heartbeats_total{region="east", outcome="failed"}', values: 0+1x20}
      - {series: 'tarn_server_heartbeats_total{region="east", outcome="saved"}', values: 0+15x20}
      - {series: 'tarn_server_heartbeats_total{region="west", outcome="failed"}', values: 0+1x20}
      - {series: 'tarn_server_heartbeats_total{region="west", outcome="saved"}', values: 60+0x20}
    promql_expr_test:
      - expr: count by (region) (ALERTS{alertname="TarnWritesNotSaved", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{region="west"}', value: 1}]
  - name: Damage that is found before the first scrape counts
    interval: 1m
    input_series:
      - {series: 'tarn_server_corrupt_replicas_total{node="a"}', values: 1 1 1}
      - {series: 'process_uptime_seconds{node="a"}', values: 10 70 130}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="TarnReplicaCorrupt", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{node="a"}', value: 1}]
  - name: A bench is reported through a change of the quorum's leader, and a cut link too
    interval: 1m
    input_series:
      - {series: 'tarn_log_benched{node="a", log_node="c"}', values: 1 1 0 0}
      - {series: 'tarn_log_benched{node="b", log_node="c"}', values: 0 0 1 1}
      - {series: 'tarn_log_link_round_trip_seconds{node="a", to="west"}', values: Inf Inf Inf Inf}
      - {series: 'tarn_log_link_round_trip_seconds{node="a", to="central"}', values: 0.03x3}
    promql_expr_test:
      - expr: count by (log_node, to) (ALERTS{alertname=~"TarnLogNodeBenched|TarnLogLinkBad", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{log_node="c"}', value: 1}, {labels: '{to="west"}', value: 1}]
  - name: A clock that stays behind is reported
    interval: 1m
    input_series:
      - {series: 'tarn_log_clock_skew_seconds{node="a"}', values: -40x10}
      - {series: 'tarn_log_clock_skew_seconds{node="b"}', values: 0.2x10}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="TarnClockWrong", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{node="a"}', value: 1}]
  - name: A nightly push that stays away is reported, and one that is rare or a deleted dataset is not
    interval: 4m
    input_series:
      - {series: 'tarn_dataset_last_pushed_version{dataset="missed"}', values: 1x359 2x359 3x359 4x359 5x800}
      - {series: 'tarn_dataset_last_pushed_version{dataset="nightly"}', values: 1x359 2x359 3x359 4x359 5x359 6x400}
      - {series: 'tarn_dataset_last_pushed_version{dataset="rare"}', values: 1x359 2x1900}
      - {series: 'tarn_dataset_last_pushed_version{dataset="deleted"}', values: 1x359 2x359 3x359 4x359 5x100}
    promql_expr_test:
      - expr: count by (dataset) (ALERTS{alertname="TarnPushMissed", alertstate="firing"})
        eval_time: 123h
        exp_samples: [{labels: '{dataset="missed"}', value: 1}]
  - name: A feed that falls behind or stops is reported, and one that keeps up is not
    interval: 1m
    input_series:
      - {series: 'tarn_ingest_behind_seconds{dataset="stuck", topic="t"}', values: 5+60x15}
      - {series: 'tarn_ingest_behind_seconds{dataset="busy", topic="t"}', values: 12x15}
      - {series: 'up{job="tarn-feeds", dataset="stopped"}', values: 1 0x14}
    promql_expr_test:
      - expr: count by (dataset) (ALERTS{alertname=~"TarnFeed.*", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{dataset="stuck"}', value: 1}, {labels: '{dataset="stopped"}', value: 1}]
