# For `promtool test rules`. The same series show a well shard and a troubled one:
# every rule must fire for the second, and none for the first.
rule_files: [../alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="baton", core="well"}', values: 1x140}
      - {series: 'up{job="baton", core="ill"}', values: 0x140}
      - {series: 'baton_leader{core="well", shard="well.0", node="well.0.0"}', values: 0x140}
      - {series: 'baton_leader{core="well", shard="well.0", node="well.0.1"}', values: 1x140}
      - {series: 'baton_leader{core="ill", shard="ill.0"}', values: 0x140}
      - {series: 'baton_suspect{core="well"}', values: 0x138 1 1}
      - {series: 'baton_suspect{core="ill"}', values: 1x140}
      - {series: 'baton_warnings{core="ill", code="disk"}', values: 1x140}
      - {series: 'baton_warnings{core="ill", shard="ill.0", code="no_gateway"}', values: 1x140}
      - {series: 'baton_gateway_up{core="well", gateway="well.0.0"}', values: 1x140}
      - {series: 'baton_gateway_up{core="ill", gateway="well.0.0"}', values: 0x140}
      - {series: 'baton_gateway_up{core="well", gateway="ill.0.0"}', values: 0x140}
      - {series: 'baton_calls_dropped_total{core="well"}', values: 1x140}
      - {series: 'baton_calls_dropped_total{core="ill"}', values: 0+1x140}
      - {series: 'baton_expected_shard{core="well", shard="well.0", expected="ill.0"}', values: 1x140}
      - {series: 'baton_sessions{core="well", shard="well.0", state="serving"}', values: 10x140}
      - {series: 'baton_sessions{core="ill", shard="ill.0", state="serving"}', values: 10x140}
      - {series: 'baton_lease_recent{core="well", shard="well.0", home="h.0"}', values: 1x140}
      - {series: 'baton_lease_recent{core="ill", shard="ill.0", home="h.0"}', values: 0x140}
      - {series: 'baton_link_detoured{core="well", peer="h"}', values: 0x99 1x40}
      - {series: 'baton_link_detoured{core="ill", peer="h"}', values: 1x140}
      - {series: 'baton_voice_gap_seconds_bucket{core="well", le="0.01"}', values: 0+100x140}
      - {series: 'baton_voice_gap_seconds_bucket{core="well", le="0.3"}', values: 0+100x140}
      - {series: 'baton_voice_gap_seconds_bucket{core="well", le="+Inf"}', values: 0+100x140}
      - {series: 'baton_voice_gap_seconds_count{core="well"}', values: 0+100x140}
      - {series: 'baton_voice_gap_seconds_bucket{core="ill", le="0.01"}', values: 0+90x140}
      - {series: 'baton_voice_gap_seconds_bucket{core="ill", le="0.3"}', values: 0+99x140}
      - {series: 'baton_voice_gap_seconds_bucket{core="ill", le="+Inf"}', values: 0+100x140}
      - {series: 'baton_voice_gap_seconds_count{core="ill"}', values: 0+100x140}
      - {series: 'baton_overloaded_seconds_total{core="well", shard="well.0"}', values: 0+0.1x140}
      - {series: 'baton_overloaded_seconds_total{core="ill", shard="ill.0"}', values: 0+60x140}
      - {series: 'baton_refusing_calls_seconds_total{core="well", shard="well.0"}', values: 0.9x140}
      - {series: 'baton_refusing_calls_seconds_total{core="ill", shard="ill.0"}', values: 0+0.1x140}
      - {series: 'baton_shedding_calls_seconds_total{core="well", shard="well.0"}', values: 0.9x140}
      - {series: 'baton_shedding_calls_seconds_total{core="ill", shard="ill.0"}', values: 0+1x140}
      - {series: 'baton_warnings{core="ill", shard="ill.0", code="move_will_not_fit"}', values: _x139 1 1}
      - {series: 'baton_outbox_records{core="well", shard="well.0"}', values: 0x138 200000 200000}
      - {series: 'baton_outbox_records{core="ill", shard="ill.0"}', values: 0+10000x140}
      - {series: 'baton_ledger_records{core="well", shard="well.0"}', values: 5000x140}
      - {series: 'baton_ledger_records{core="ill", shard="ill.0"}', values: 0+100000x140}
      - {series: 'baton_home_feed_backlog{core="well", shard="well.0"}', values: 0x139 25000}
      - {series: 'baton_home_feed_backlog{core="ill", shard="ill.0"}', values: 25000x140}
      - {series: 'baton_home_addresses_held{core="well", shard="well.0"}', values: 50x140}
      - {series: 'baton_home_addresses_free{core="well", shard="well.0"}', values: 50x140}
      - {series: 'baton_home_addresses_held{core="ill", shard="ill.0"}', values: 95x140}
      - {series: 'baton_home_addresses_free{core="ill", shard="ill.0"}', values: 5x140}
    promql_expr_test:
      - expr: count by (alertname, gateway) (ALERTS{alertstate="firing", gateway!=""})
        eval_time: 140m
        exp_samples: [{labels: '{alertname="BatonGatewayDown", gateway="ill.0.0"}', value: 1}]
      - expr: count by (core) (count by (core, alertname) (ALERTS{alertstate="firing", gateway=""}))
        eval_time: 140m
        exp_samples:
          - {labels: '{core="ill"}', value: 17}

  - name: one old dropped call, and then a clean storm
    interval: 17s # out of step with the rules, as scrapes are, so that Prometheus extrapolates
    input_series:
      - {series: 'baton_leader{core="p", shard="p.0"}', values: 1x40}
      - {series: 'baton_voice_gap_seconds_bucket{core="p", le="0.3"}', values: 0x30 25000x9}
      - {series: 'baton_voice_gap_seconds_count{core="p"}', values: 1x30 25001x9}
      - {series: 'baton_calls_dropped_total{core="p"}', values: 1x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}

  - name: every node of one shard dies, and then all the others
    interval: 1m
    input_series:
      - {series: 'up{job="baton", instance="g"}', values: 1x10 0x10}
      - {series: 'up{job="baton", instance="p"}', values: 1x5 0x15}
      - {series: 'up{job="baton", instance="a gateway, which lives on"}', values: 1x20}
      - {series: 'baton_leader{core="g", shard="g.0"}', values: 1x10 stale}
      - {series: 'baton_leader{core="p", shard="p.0"}', values: 1x5 stale}
      - {series: 'baton_expected_shard{core="g", shard="g.0", expected="g.0"}', values: 1x10 stale}
      - {series: 'baton_expected_shard{core="g", shard="g.0", expected="p.0"}', values: 1x10 stale}
    promql_expr_test:
      - {expr: 'ALERTS{severity="critical"}', eval_time: 5m, exp_samples: []}
      - expr: count by (alertname, shard) (ALERTS{severity="critical", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="BatonShardDown", shard="p.0"}', value: 1}]
      - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="BatonDown"}', value: 1}]

  - name: a shard is added and found a minute later, and another never answers
    interval: 15s
    input_series:
      - {series: 'baton_expected_shard{core="g", shard="g.0", expected="found.0"}', values: _x4 1x16}
      - {series: 'baton_leader{core="found", shard="found.0"}', values: _x9 1x11}
      - {series: 'baton_expected_shard{core="g", shard="g.0", expected="dead.0"}', values: _x4 1x16}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BatonShardDown"}', eval_time: 2m, exp_samples: []}
      - expr: count by (shard) (ALERTS{alertname="BatonShardDown", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{shard="dead.0"}', value: 1}]

  - name: one node of an anchor is cut off, and another anchor loses one of two routes
    interval: 1m
    input_series:
      - {series: 'baton_warnings{core="a", shard="a.0", node="a.0.0", code="no_gateway"}', values: 1x3}
      - {series: 'baton_gateway_up{core="a", shard="a.0", node="a.0.0", gateway="g.0.0"}', values: 0x3}
      - {series: 'baton_gateway_up{core="a", shard="a.0", node="a.0.1", gateway="g.0.0"}', values: 1x3}
      - {series: 'baton_warnings{core="b", shard="b.0", node="b.0.0", code="no_gateway"}', values: 1x3}
      - {series: 'baton_gateway_up{core="b", shard="b.0", node="b.0.0", gateway="g.0.0"}', values: 1x3}
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertname="BatonNoGateway", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{shard="b.0"}', value: 1}]

  - name: edges that are starved, full, impaired, or in a storm
    interval: 10s
    input_series:
      - {series: 'baton_edge_overloaded{node="p.0.0", edge="starved.0.0"}', values: 0x23 1x12}
      - {series: 'baton_edge_overloaded{node="p.0.0", edge="stalled.0.0"}', values: 0x35 1}
      - {series: 'baton_edge_impaired{node="p.0.0", edge="lost.0.0"}', values: 0x23 1x12}
      - {series: 'baton_edge_impaired{node="p.0.0", edge="blinks.0.0"}', values: 0x35 1}
      - {series: 'baton_edge_busy_ratio{node="p.0.0", edge="full.0.0"}', values: 0.8x36}
      - {series: 'baton_edge_busy_ratio{node="p.0.0", edge="storm.0.0"}', values: 0.4x30 0.9x5}
    promql_expr_test:
      - expr: count by (alertname, edge) (ALERTS{alertstate="firing", edge!=""})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="BatonEdgeOverloaded", edge="starved.0.0"}', value: 1}
          - {labels: '{alertname="BatonEdgeImpaired", edge="lost.0.0"}', value: 1}
          - {labels: '{alertname="BatonEdgeFull", edge="full.0.0"}', value: 1}

  - name: pairs that have lost their mirror, that restart it, and that are down
    interval: 10s
    input_series:
      - {series: 'baton_edge_up{node="p.0.0", edge="alone.0.0"}', values: 1x12}
      - {series: 'baton_edge_mirrored{node="p.0.0", edge="alone.0.0"}', values: 0x12}
      - {series: 'baton_edge_up{node="p.0.0", edge="restarts.0.0"}', values: 1x12}
      - {series: 'baton_edge_mirrored{node="p.0.0", edge="restarts.0.0"}', values: 1x9 0x2}
      - {series: 'baton_edge_up{node="p.0.1", edge="restarts.0.0"}', values: 0x12}
      - {series: 'baton_edge_mirrored{node="p.0.1", edge="restarts.0.0"}', values: 0x12}
      - {series: 'baton_edge_up{node="p.0.0", edge="down.0.0"}', values: 0x12}
      - {series: 'baton_edge_mirrored{node="p.0.0", edge="down.0.0"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, edge) (ALERTS{alertstate="firing", edge!=""})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="BatonEdgeUnmirrored", edge="alone.0.0"}', value: 1}
          - {labels: '{alertname="BatonEdgeDown", edge="down.0.0"}', value: 1}

  - name: one node does not hear an edge, and no node hears another
    interval: 1m
    input_series:
      - {series: 'baton_edge_up{node="p.0.0", edge="well.0.0"}', values: 0x3}
      - {series: 'baton_edge_up{node="p.0.1", edge="well.0.0"}', values: 1x3}
      - {series: 'baton_edge_up{node="p.0.0", edge="ill.0.0"}', values: 0x3}
    promql_expr_test:
      - expr: count by (edge) (ALERTS{alertname="BatonEdgeDown", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{edge="ill.0.0"}', value: 1}]
