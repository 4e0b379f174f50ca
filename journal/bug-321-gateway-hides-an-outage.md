# Bug 321: a gateway in the scrape job hid the loss of every node

**Found by** a model that tested the clients and connectors, with a real Prometheus.

**How it showed.** The manual had one scrape job, so the gateway went there. Every node was stopped, and no critical alert fired in 100 s.

**Cause.** `BatonDown` asked whether any target of the job was up, and the gateway was. Every other critical rule needs a node's series.

**Fix.** It asks for `baton_leader`, which every node has and no gateway. It fired after 32 s in the same case. The manual now says where gateways go. A job of their own was the other way, which leaves the trap for whoever does not read that.

**Cost.** None.

**Test.** `TestPromtoolAcceptsTheMetricsAndTheAlertsFire`: the outage in `alerts_test.yaml` now has a gateway that lives on.
