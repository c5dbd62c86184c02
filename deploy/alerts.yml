# Prometheus alerting rules for a scrape job named cutlayer. See docs/operations.md.
groups:
  - name: cutlayer
    rules:
      - alert: CutlayerCannotCommit
        expr: cutlayer_can_commit == 0 or up{job="cutlayer"} == 0
        for: 1m
      - alert: CutlayerStateMissing
        expr: cutlayer_server_alarm == 1
      - alert: CutlayerServerDown
        expr: cutlayer_server_healthy == 0
        for: 5m
      - alert: CutlayerSlowSteps
        expr: histogram_quantile(0.99, sum by (le) (rate(cutlayer_step_latency_seconds_bucket[5m]))) > 0.5
        for: 15m
      - alert: CutlayerWarning
        expr: cutlayer_warnings > 0
        for: 1h
