# Prometheus alert rules for Baton. They expect a scrape job named "baton".
# Each group sets its interval, since at the default of a minute an outage of under two could pass unseen.
# A range covers at least a scrape and an evaluation at Prometheus's default intervals of a minute, so no rise falls between two.
groups:
  - name: baton-nodes
    interval: 5s
    rules:
      - alert: BatonNodeDown
        expr: up{job="baton"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart or replace it before restarting another node of its shard."
      - alert: BatonShardWithoutLeader
        expr: max by (core, shard) (baton_leader) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} has no leader, so it saves nothing and soon stops forwarding. Bring a majority of its nodes back."
      # Prometheus takes up to 90 s to find and scrape the nodes of a new shard.
      - alert: BatonShardDown
        expr: >-
          max by (shard) (label_replace(baton_expected_shard, "shard", "$1", "expected", "(.*)"))
          unless on (shard) baton_leader
          and on (shard) label_replace(baton_expected_shard offset 90s, "shard", "$1", "expected", "(.*)")
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.shard }} answers. Bring a majority of its nodes back."
      - alert: BatonDown
        expr: absent(baton_leader)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node of the federation answers."
      - alert: BatonNodeStuckRecovering
        expr: baton_suspect == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot finish its recovery. It needs a leader, or word from every other node of its shard."
      - alert: BatonNodeWarning
        expr: baton_warnings > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reports {{ $labels.code }}. Run baton status for the text."

  - name: baton-service
    interval: 5s
    rules:
      - alert: BatonCutOffFromHome
        expr: >-
          max by (core, shard, home) (baton_lease_recent) == 0
          and on (shard) max by (shard) (baton_sessions{state="serving"}) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} has no word from {{ $labels.home }}. It refuses that home's attaches and handovers, and stops serving them when its lease ends."
      - alert: BatonNoGateway
        expr: >- # a node that is cut off warns too, while the rest of its shard carries the traffic
          max by (core, shard) (baton_warnings{code="no_gateway"}) > 0
          unless on (shard) (baton_gateway_up == 1 unless on (node) baton_warnings{code="no_gateway"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} hears no gateway for some route, so its phones cannot reach that network. Run baton status for the name."
      - alert: BatonGatewayDown
        expr: max by (gateway) (baton_gateway_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No anchor hears {{ $labels.gateway }}. Start it, or retire it in the federation file."
      - alert: BatonEdgeDown
        expr: max by (edge) (baton_edge_up) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node of its core hears {{ $labels.edge }}, so its gNBs have no service. Start it, or retire it in the federation file."
      - alert: BatonEdgeImpaired
        expr: max by (edge) (baton_edge_impaired) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.edge }} has lost a gNB, has forgotten UEs, or has a fault of its machine. `baton status` says which."
      - alert: BatonEdgeOverloaded
        expr: max by (edge) (baton_edge_overloaded) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.edge }} is overloaded, so its calls lose frames. Give it a processor of its own, or give its core another edge."
      - alert: BatonEdgeFull
        expr: max by (edge) (baton_edge_busy_ratio) > 0.7
        for: 5m # longer than any storm
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.edge }} has been over 70% busy for five minutes, so it has no room for a handover storm. Give its core another edge."
      - alert: BatonEdgeUnmirrored
        expr: max by (edge) (baton_edge_mirrored) == 0 and max by (edge) (baton_edge_up) == 1
        for: 1m # longer than a member's restart
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.edge }} has no mirror, so its calls would end with its machine. `baton status` says why."
      - alert: BatonLongDetour
        expr: max by (core, peer) (baton_link_detoured unless baton_link_detour_foreseen == 1) == 1
        for: 2h # longer than an orbit, since a federation file without one cannot say when a plane sees no station
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.core }} has reached {{ $labels.peer }} only through another core for two hours. Check the direct link."
      - alert: BatonCallsDropped
        expr: sum by (core) (increase(baton_calls_dropped_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Phones in calls went unserved for over 300 ms on their way to {{ $labels.core }}."
          description: "`baton subscriber drops` lists their subscribers, and why."
      - alert: BatonCallsSilent
        expr: >-
          max by (gateway) (baton_gateway_calls_silent) >= 0.2 * max by (gateway) (baton_gateway_calls_talking)
          and max by (gateway) (baton_gateway_calls_silent) > 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} calls through {{ $labels.gateway }} are silent now."
          description: "`baton subscriber drops` lists their subscribers, and why."
      - alert: BatonCallsDropping
        expr: max by (gateway) (increase(baton_gateway_call_drops_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Calls through {{ $labels.gateway }} fell silent for over 300 ms in the last five minutes."
          description: "`baton subscriber drops` lists their subscribers, and why."
      - alert: BatonVoiceFramesLost
        expr: max by (gateway) (1 - rate(baton_gateway_frames_heard_total[3m]) / rate(baton_gateway_frames_sent_total[3m])) > 0.01
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of phones' voice frames do not reach {{ $labels.gateway }}. Check the radio links and the feeders."
      - alert: BatonVoiceGapHigh
        expr: histogram_quantile(0.99, sum by (core, le) (rate(baton_voice_gap_seconds_bucket[10m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the handovers to {{ $labels.core }} silence a call for more than 50 ms. Check its CPU and its radio link."

  - name: baton-capacity
    interval: 5s
    rules:
      - alert: BatonCallsShed
        expr: >-
          max by (core, shard) (increase(baton_shedding_calls_seconds_total[5m])) > 0.3
          or max by (core, shard) (increase(baton_calls_displaced_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} has ended calls. Its link to an anchor is too thin, or if a node has the warning `overloaded`, it is short of processor time."
          description: "`baton subscriber drops` lists their subscribers, and why."
      - alert: BatonCallsRefused
        expr: >-
          max by (core, shard) (increase(baton_refusing_calls_seconds_total[5m])) > 0
          or max by (core, shard) (increase(baton_call_refusals_sent_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} has refused calls. It is at its budget, or an anchor or a gateway is short of processor time."
      - alert: BatonMoveWillNotFit
        expr: max by (core, shard) (baton_warnings{code="move_will_not_fit"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} is about to be handed more calls than it has room for. Announce a move of some of those cells to another core."
      - alert: BatonOverloaded
        expr: max by (core, shard) (increase(baton_overloaded_seconds_total[5m])) > 30
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} has shed data or second legs for 30 s of the last five minutes. Its calls may hear the next fault."
      - alert: BatonUsageNotReachingHome
        expr: max by (core, shard) (min_over_time(baton_outbox_records[5m])) > 100000
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} holds a backlog of usage records. A full outbox refuses new ones."
      - alert: BatonLedgerNotConsumed
        expr: max by (core, shard) (baton_ledger_records) > 5000000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} holds over five million charging records, a quarter of what fits. Check that the billing consumer runs and commits its cursor."
      - alert: BatonFeedBacklog
        expr: max by (core, shard) (min_over_time(baton_home_feed_backlog[5m])) > 10000
        labels: {severity: warning}
        annotations:
          summary: "Profile changes are piling up at {{ $labels.shard }}. A core that holds its sessions is not taking them."
      - alert: BatonAddressesLow
        expr: max by (core, shard) (baton_home_addresses_held / (baton_home_addresses_held + baton_home_addresses_free)) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} has allocated over 90% of its addresses. It refuses attaches when none is free."
