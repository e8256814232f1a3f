# For `promtool test rules`.
rule_files: [rules.yml]
tests:
  - name: two scrape targets count once
    interval: 1m
    input_series:
      - series: caldera_disk_bytes_written_total{job="caldera",instance="a",role="storage"}
        values: 0+300x10
      - series: caldera_disk_bytes_written_total{job="caldera",instance="b",role="storage"}
        values: 0+300x10
      - series: caldera_nbd_bytes_total{job="caldera",instance="a",operation="write"}
        values: 0+150x10
      - series: caldera_node_up{job="caldera",instance="a",node="storage-0"}
        values: 0+0x10
      - series: caldera_node_up{job="caldera",instance="b",node="storage-0"}
        values: 0+0x10
    promql_expr_test:
      - expr: job:caldera_write_amplification:ratio_rate5m
        eval_time: 10m
        exp_samples:
          - {labels: 'job:caldera_write_amplification:ratio_rate5m{job="caldera"}', value: 2}
    alert_rule_test:
      - alertname: CalderaNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: caldera, node: storage-0, severity: warning}
            exp_annotations:
              summary: storage-0 is down.
              runbook: docs/runbooks.md#calderanodedown

  - name: only a scrub older than 7 days is overdue
    interval: 5m
    input_series:
      - series: caldera_scrub_verified_timestamp_seconds{job="caldera",node="stalled"}
        values: 1+0x2100
      - series: caldera_scrub_verified_timestamp_seconds{job="caldera",node="advancing"}
        values: 1+100x2100
    alert_rule_test:
      - alertname: CalderaScrubOverdue
        eval_time: 170h
        exp_alerts:
          - exp_labels: {job: caldera, node: stalled, severity: warning}
            exp_annotations:
              summary: stalled stores data that has not been verified for 7 days.
              runbook: docs/runbooks.md#calderascruboverdue

  - name: only a repair without progress is stalled
    interval: 1m
    input_series:
      - {series: 'caldera_degraded_chunks{job="caldera-falling"}', values: 100-1x60}
      - {series: 'caldera_degraded_chunks{job="caldera-constant"}', values: 7+0x60}
    alert_rule_test:
      - alertname: CalderaRepairStalled
        eval_time: 1h
        exp_alerts:
          - exp_labels: {job: caldera-constant, severity: warning}
            exp_annotations:
              summary: 7 chunks await repair, and the count does not fall.
              runbook: docs/runbooks.md#calderarepairstalled

  - name: only a node far above the median is slow
    interval: 1m
    input_series:
      - series: caldera_stage_duration_seconds_sum{job="caldera",node="a",stage="storage_append"}
        values: 0+25x30
      - series: caldera_stage_duration_seconds_count{job="caldera",node="a",stage="storage_append"}
        values: 0+1000x30
      - series: caldera_stage_duration_seconds_sum{job="caldera",node="b",stage="storage_append"}
        values: 0+30x30
      - series: caldera_stage_duration_seconds_count{job="caldera",node="b",stage="storage_append"}
        values: 0+1000x30
      - series: caldera_stage_duration_seconds_sum{job="caldera",node="c",stage="storage_append"}
        values: 0+200x30
      - series: caldera_stage_duration_seconds_count{job="caldera",node="c",stage="storage_append"}
        values: 0+1000x30
    alert_rule_test:
      - alertname: CalderaNodeSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: caldera, node: c, stage: storage_append, severity: warning}
            exp_annotations:
              summary: c is much slower than the other storage nodes.
              runbook: docs/runbooks.md#calderanodeslow

  - name: low space counts what stripes can use, and what compaction will free
    interval: 1m
    input_series:
      - {series: 'caldera_writable_after_failures_bytes{job="caldera"}', values: 5+0x40}
      - {series: 'caldera_stored_bytes{job="caldera"}', values: 95+0x40}
      - {series: 'caldera_dead_bytes{job="caldera"}', values: 20+0x20 5+0x19}
    alert_rule_test:
      - {alertname: CalderaSpaceLow, eval_time: 20m}
      - alertname: CalderaSpaceLow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {job: caldera, severity: warning}
            exp_annotations:
              summary: 10% of the space is writable after host failures.
              runbook: docs/runbooks.md#calderaspacelow

  - name: a late backup alerts, although some scrapes lack the metric
    interval: 1m
    input_series:
      - {series: 'caldera_late_backups{job="caldera"}', values: 0+0x9 2+0x9 stale 2+0x10}
    alert_rule_test:
      - {alertname: CalderaBackupLate, eval_time: 20m}
      - alertname: CalderaBackupLate
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: caldera, severity: warning}
            exp_annotations:
              summary: The off-site backups of 2 volumes are late.
              runbook: docs/runbooks.md#calderabackuplate
