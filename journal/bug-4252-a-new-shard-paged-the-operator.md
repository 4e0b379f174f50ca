# Bug 4252: adding a shard raised a critical alert

**Found by** a model tester of the operator's tools, with Prometheus set up by the guide.

**Cause.** Nodes named the new shard as expected at the next scrape. Prometheus finds new targets only once a minute, and `BatonShardDown` waits 15 s, so it fired for half a minute.

**Fix.** The rule passes over a shard that has been expected for under 90 s. A shorter interval in the guide would not have reached those who have followed it already, and a longer wait would have delayed every true alert.

**Cost.** The alert is silent for Prometheus's own first 90 s.

**Test.** The case of an added shard in `internal/operator/metrics/testdata/alerts_test.yaml`.
