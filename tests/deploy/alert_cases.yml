rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: one stopped server and one that is cut off leave the cluster able to commit
    interval: 1m
    input_series:
      - {series: 'up{job="cutlayer", instance="a"}', values: 0x10}
      - {series: 'up{job="cutlayer", instance="b"}', values: 1x10}
      - {series: 'up{job="cutlayer", instance="c"}', values: 1x10}
      - {series: 'cutlayer_can_commit{job="cutlayer", instance="b"}', values: 0x10}
      - {series: 'cutlayer_can_commit{job="cutlayer", instance="c"}', values: 1x5 0x4}
      - {series: 'cutlayer_server_healthy{job="cutlayer", instance="b", server="a"}', values: 0x10}
      - {series: 'cutlayer_server_healthy{job="cutlayer", instance="c", server="a"}', values: 0x10}
      - {series: 'cutlayer_server_healthy{job="cutlayer", instance="b", server="c"}', values: 0x10}
      - {series: 'cutlayer_server_healthy{job="cutlayer", instance="c", server="c"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: CutlayerCannotCommit}
      - {eval_time: 8m, alertname: CutlayerCannotCommit, exp_alerts: [exp_labels: {job: cutlayer}]}
      - eval_time: 8m
        alertname: CutlayerServerDown
        exp_alerts: [exp_labels: {job: cutlayer, server: a}]

  - name: no target answers
    interval: 1m
    input_series:
      - {series: 'up{job="cutlayer", instance="a"}', values: 0x3}
    alert_rule_test:
      - {eval_time: 2m, alertname: CutlayerCannotCommit, exp_alerts: [exp_labels: {job: cutlayer}]}

  - name: a large tail's steps take 3 s for an hour, and then 10 s
    interval: 1m
    input_series:
      - {series: 'cutlayer_step_latency_seconds_bucket{job="cutlayer", le="2"}', values: 0x90}
      - {series: 'cutlayer_step_latency_seconds_bucket{job="cutlayer", le="5"}', values: 0+10x60 600x29}
      - {series: 'cutlayer_step_latency_seconds_bucket{job="cutlayer", le="+Inf"}', values: 0+10x90}
      - {series: 'cutlayer_step_latency_seconds_count{job="cutlayer"}', values: 0+10x90}
      - {series: 'cutlayer_step_latency_seconds_sum{job="cutlayer"}', values: 0+30x60 1900+100x29}
    alert_rule_test:
      - {eval_time: 60m, alertname: CutlayerSlowSteps}
      - {eval_time: 85m, alertname: CutlayerSlowSteps, exp_alerts: [exp_labels: {job: cutlayer}]}

  - name: a small tail's steps take under 0.1 s for an hour, and then 5% of them take 1 s
    interval: 1m
    input_series:
      - {series: 'cutlayer_step_latency_seconds_bucket{job="cutlayer", le="0.1"}', values: 0+100x60 6095+95x29}
      - {series: 'cutlayer_step_latency_seconds_bucket{job="cutlayer", le="1"}', values: 0+100x90}
      - {series: 'cutlayer_step_latency_seconds_bucket{job="cutlayer", le="+Inf"}', values: 0+100x90}
    alert_rule_test:
      - {eval_time: 60m, alertname: CutlayerSlowSteps}
      - {eval_time: 85m, alertname: CutlayerSlowSteps, exp_alerts: [exp_labels: {job: cutlayer}]}

  - name: forgetting raises one alert at once, and it ends
    interval: 1m
    input_series:
      - {series: 'cutlayer_client_forgotten{job="cutlayer", instance="a", client="x"}', values: 0 0 1 0x9}
      - {series: 'cutlayer_client_forgotten{job="cutlayer", instance="b", client="y"}', values: 0 0 1 0x9}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutlayerForgetting}
      - {eval_time: 2m, alertname: CutlayerForgetting, exp_alerts: [exp_labels: {job: cutlayer}]}
      - {eval_time: 9m, alertname: CutlayerForgetting}

  - name: one target's proof of missing state fires at once
    interval: 1m
    input_series:
      - {series: 'cutlayer_server_alarm{job="cutlayer", instance="a", server="x"}', values: 0 0 1 1 0}
      - {series: 'cutlayer_server_alarm{job="cutlayer", instance="b", server="x"}', values: 0x4}
      - {series: 'cutlayer_server_alarm{job="cutlayer", instance="a", server="y"}', values: 0x4}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutlayerStateMissing}
      - {eval_time: 2m, alertname: CutlayerStateMissing, exp_alerts: [exp_labels: {job: cutlayer, server: x}]}
      - {eval_time: 4m, alertname: CutlayerStateMissing}

  - name: a warning fires after an hour without a break
    interval: 1m
    input_series:
      - {series: 'cutlayer_warnings{job="cutlayer", instance="a"}', values: 1x30 0 2x70}
      - {series: 'cutlayer_warnings{job="cutlayer", instance="b"}', values: 0x102}
    alert_rule_test:
      - {eval_time: 90m, alertname: CutlayerWarning}
      - {eval_time: 93m, alertname: CutlayerWarning, exp_alerts: [exp_labels: {job: cutlayer}]}

  - name: suspect labels fire after 15 minutes, once for each client
    interval: 1m
    input_series:
      - {series: 'cutlayer_client_labels_suspect{job="cutlayer", instance="a", client="x"}', values: 1x20}
      - {series: 'cutlayer_client_labels_suspect{job="cutlayer", instance="b", client="x"}', values: 1x20}
      - {series: 'cutlayer_client_labels_suspect{job="cutlayer", instance="a", client="y"}', values: 1x10 0x9}
    alert_rule_test:
      - {eval_time: 14m, alertname: CutlayerSuspectLabels}
      - {eval_time: 16m, alertname: CutlayerSuspectLabels, exp_alerts: [exp_labels: {job: cutlayer, client: x}]}

  - name: lost cache rows raise one alert at once, and it ends
    interval: 1m
    input_series:
      - {series: 'cutlayer_client_lost_samples{job="cutlayer", instance="a", client="x"}', values: 0 0 128 0}
      - {series: 'cutlayer_client_lost_samples{job="cutlayer", instance="b", client="y"}', values: 0 0 8 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: CutlayerCacheLost}
      - {eval_time: 2m, alertname: CutlayerCacheLost, exp_alerts: [exp_labels: {job: cutlayer}]}
      - {eval_time: 3m, alertname: CutlayerCacheLost}
