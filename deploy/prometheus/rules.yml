# docs/runbooks.md has an entry for each alert. `max without (instance)` merges the equal
# series of several scrape targets. Give each cluster its own job name, which starts with "caldera".
groups:
  - name: caldera-records
    rules:
      - record: job:caldera_write_amplification:ratio_rate5m
        expr: >
          sum by (job) (max without (instance) (
            rate(caldera_disk_bytes_written_total{role="storage"}[5m])))
          / (sum by (job) (max without (instance) (
            rate(caldera_nbd_bytes_total{operation="write"}[5m]))) > 0)
      - record: job:caldera_read_amplification:ratio_rate5m
        expr: >
          sum by (job) (max without (instance) (
            rate(caldera_disk_bytes_read_total{role="storage"}[5m])))
          / (sum by (job) (max without (instance) (
            rate(caldera_nbd_bytes_total{operation="read"}[5m]))) > 0)
      - record: job:caldera_network_amplification:ratio_rate5m
        expr: >
          sum by (job) (max without (instance) (rate(caldera_network_bytes_sent_total[5m])))
          / (sum by (job) (max without (instance) (
            rate(caldera_nbd_bytes_total{operation=~"read|write"}[5m]))) > 0)
      - record: node_stage:caldera_stage_duration_seconds:mean_rate5m
        expr: >
          max without (instance) (rate(caldera_stage_duration_seconds_sum[5m])
            / (rate(caldera_stage_duration_seconds_count[5m]) > 0))
      - record: node_operation:caldera_nbd_request_duration_seconds:p99_rate5m
        expr: >
          histogram_quantile(0.99, max without (instance) (
            rate(caldera_nbd_request_duration_seconds_bucket[5m])))

  - name: caldera-alerts
    rules:
      - alert: CalderaMetricsMissing
        expr: max by (job) (up{job=~"caldera.*"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No metadata node answers the scrape.
          runbook: docs/runbooks.md#calderametricsmissing
      - alert: CalderaUnavailable
        expr: min by (job) (caldera_health{state="unavailable"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Reads or writes stall.
          runbook: docs/runbooks.md#calderaunavailable
      - alert: CalderaNoFailureTolerated
        expr: max without (instance) (caldera_tolerated_failures) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failure ends {{ $labels.kind }} availability."
          runbook: docs/runbooks.md#calderanofailuretolerated
      - alert: CalderaNodeDown
        expr: max without (instance) (caldera_node_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down."
          runbook: docs/runbooks.md#calderanodedown
      - alert: CalderaNodeSlow
        expr: >
          node_stage:caldera_stage_duration_seconds:mean_rate5m{stage="storage_append"} > 0.02
          > on (job) group_left 5 * quantile by (job) (0.5,
            node_stage:caldera_stage_duration_seconds:mean_rate5m{stage="storage_append"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is much slower than the other storage nodes."
          runbook: docs/runbooks.md#calderanodeslow
      - alert: CalderaRepairStalled
        expr: >
          max by (job) (caldera_degraded_chunks) > 0
          and max by (job) (caldera_degraded_chunks)
            >= max by (job) (caldera_degraded_chunks offset 15m)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} chunks await repair, and the count does not fall."
          runbook: docs/runbooks.md#calderarepairstalled
      - alert: CalderaSpaceLow
        expr: >
          max by (job) ((caldera_writable_after_failures_bytes + caldera_dead_bytes)
            / (caldera_writable_after_failures_bytes + caldera_stored_bytes)) < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the space is writable after host failures."
          runbook: docs/runbooks.md#calderaspacelow
      - alert: CalderaReclamationStalled
        expr: max by (job) (caldera_unreferenced_bytes / caldera_raw_capacity_bytes) > 0.2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the capacity is unreferenced."
          runbook: docs/runbooks.md#calderareclamationstalled
      - alert: CalderaScrubOverdue
        expr: time() - max without (instance) (caldera_scrub_verified_timestamp_seconds) > 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} stores data that has not been verified for 7 days."
          runbook: docs/runbooks.md#calderascruboverdue
      - alert: CalderaRequestErrors
        expr: max without (instance) (rate(caldera_nbd_errors_total[5m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.operation }} requests fail on {{ $labels.node }}."
          runbook: docs/runbooks.md#calderarequesterrors
      - alert: CalderaLatencyHigh
        expr: node_operation:caldera_nbd_request_duration_seconds:p99_rate5m > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "1% of {{ $labels.operation }} requests on {{ $labels.node }} take over 250 ms."
          runbook: docs/runbooks.md#calderalatencyhigh
      - alert: CalderaUnauthorizedRequests
        expr: max without (instance) (rate(caldera_api_requests_unauthorized_total[5m])) > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.node }} keeps refusing API tokens."
          runbook: docs/runbooks.md#calderaunauthorizedrequests
      - alert: CalderaBackupLate
        expr: max without (instance) (max_over_time(caldera_late_backups[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The off-site backups of {{ $value }} volumes are late."
          runbook: docs/runbooks.md#calderabackuplate
