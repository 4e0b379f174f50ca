# For `promtool test rules`: what the gateways hear, and detours that the orbit calls for.
rule_files: [../alerts.yaml]
evaluation_interval: 15s
tests:
  - name: one gateway's calls fall silent for a minute, while another's are only hung up
    interval: 15s
    input_series:
      - {series: 'baton_leader{core="g", shard="g.0"}', values: 1x40}
      - {series: 'baton_gateway_calls_talking{gateway="ill"}', values: 100x7 0x3 100x28}
      - {series: 'baton_gateway_calls_silent{gateway="ill"}', values: 0x7 100x3 0x28}
      - {series: 'baton_gateway_call_drops_total{gateway="ill"}', values: 0x11 100x28}
      - {series: 'baton_gateway_frames_sent_total{gateway="ill"}', values: 0+1000x7 7000x3 12000+1000x28}
      - {series: 'baton_gateway_frames_heard_total{gateway="ill"}', values: 0+1000x7 7000x3 8000+1000x28}
      - {series: 'baton_gateway_calls_talking{gateway="well"}', values: 100x40}
      - {series: 'baton_gateway_calls_silent{gateway="well"}', values: 2x40}
      - {series: 'baton_gateway_call_drops_total{gateway="well"}', values: 3x40}
      - {series: 'baton_gateway_frames_sent_total{gateway="well"}', values: 0+1000x40}
      - {series: 'baton_gateway_frames_heard_total{gateway="well"}', values: 0+999x40}
    promql_expr_test:
      - expr: count by (alertname, gateway) (ALERTS{alertstate="firing"})
        eval_time: 2m30s
        exp_samples: [{labels: '{alertname="BatonCallsSilent", gateway="ill"}', value: 1}]
      - expr: count by (alertname, gateway) (ALERTS{alertstate="firing"})
        eval_time: 3m15s
        exp_samples:
          - {labels: '{alertname="BatonCallsDropping", gateway="ill"}', value: 1}
          - {labels: '{alertname="BatonVoiceFramesLost", gateway="ill"}', value: 1}
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}

  - name: a plane sees no station for hours
    interval: 1m
    input_series:
      - {series: 'baton_leader{core="g", shard="g.0"}', values: 1x140}
      - {series: 'baton_link_detoured{core="p", peer="g"}', values: 1x140}
      - {series: 'baton_link_detour_foreseen{core="p", peer="g"}', values: 1x140}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 140m, exp_samples: []}
