# Prometheus rules for a scrape job named cutlayer. See docs/monitoring.md.
# Every target reports the whole cluster, so each rule aggregates over the targets.
groups:
  - name: cutlayer
    rules:
      # `> 0` drops the NaN of an idle cluster.
      - record: job:cutlayer_step_latency_seconds:p99
        expr: histogram_quantile(0.99, sum by (job, le) (rate(cutlayer_step_latency_seconds_bucket[5m]))) > 0
      - record: job:cutlayer_step_latency_seconds:mean
        expr: >-
          sum by (job) (rate(cutlayer_step_latency_seconds_sum[5m]))
          / sum by (job) (rate(cutlayer_step_latency_seconds_count[5m])) > 0

      - alert: CutlayerCannotCommit
        expr: max by (job) (cutlayer_can_commit) == 0 or max by (job) (up{job="cutlayer"}) == 0
        for: 1m
      - alert: CutlayerStateMissing
        expr: max by (job, server) (cutlayer_server_alarm) == 1
      - alert: CutlayerServerDown
        expr: max by (job, server) (cutlayer_server_healthy) == 0
        for: 5m
      # Normal latency depends on the tail. The mean covers latencies beyond the last bucket.
      - alert: CutlayerSlowSteps
        expr: >-
          job:cutlayer_step_latency_seconds:p99 > 0.5 and (
            job:cutlayer_step_latency_seconds:p99
              > 2 * quantile_over_time(0.5, job:cutlayer_step_latency_seconds:p99[7d])
            or job:cutlayer_step_latency_seconds:mean
              > 2 * quantile_over_time(0.5, job:cutlayer_step_latency_seconds:mean[7d]))
        for: 15m
      - alert: CutlayerWarning
        expr: max by (job) (cutlayer_warnings) > 0
        for: 1h
      # The value is the number of clients. The range keeps a borderline client from flapping.
      - alert: CutlayerForgetting
        expr: count by (job) (max by (job, client) (max_over_time(cutlayer_client_forgotten[5m])) == 1)
      - alert: CutlayerSuspectLabels
        expr: max by (job, client) (cutlayer_client_labels_suspect) == 1
        for: 15m
      - alert: CutlayerCacheLost
        expr: count by (job) (max by (job, client) (cutlayer_client_lost_samples) > 0)
