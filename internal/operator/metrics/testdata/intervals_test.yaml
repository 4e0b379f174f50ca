# For `promtool test rules`: at Prometheus's default interval, one dropped call raises the alert whenever it comes.
rule_files: [../alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a drop at each of the four scrapes between two evaluations
    interval: 15s
    input_series:
      - {series: 'up{job="baton"}', values: 1x20}
      - {series: 'baton_gateway_call_drops_total{gateway="0"}', values: 0x8 1x12}
      - {series: 'baton_gateway_call_drops_total{gateway="1"}', values: 0x9 1x12}
      - {series: 'baton_gateway_call_drops_total{gateway="2"}', values: 0x10 1x12}
      - {series: 'baton_gateway_call_drops_total{gateway="3"}', values: 0x11 1x12}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BatonCallsDropping"})', eval_time: 3m, exp_samples: [{labels: '{}', value: 4}]}

  - name: scrapes at the default interval too
    interval: 1m
    input_series:
      - {series: 'up{job="baton"}', values: 1x5}
      - {series: 'baton_gateway_call_drops_total{gateway="g"}', values: 0 0 1 1}
      - {series: 'baton_gateway_frames_sent_total{gateway="g"}', values: 0+1000x3}
      - {series: 'baton_gateway_frames_heard_total{gateway="g"}', values: 0 1000 1500 2500}
    promql_expr_test:
      - {expr: 'count(ALERTS{gateway="g"})', eval_time: 3m, exp_samples: [{labels: '{}', value: 2}]}
