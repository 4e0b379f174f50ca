# Bug 209: a full pool was well, and one cut-off node was critical

**Found by** a model following a newcomer's path.

**How it showed.** Phones were refused for want of an address at their anchor, and `status` said that all was well. One follower lost its links, every packet was delivered, and `BatonNoGateway` fired.

**Cause.** A home added up its addresses over all anchors. The alert took the worst node of a shard.

**Fix.** A home warns `anchor_full` for each ground core at which it has no address left. The alert is silent while some node of the shard hears a gateway and has no such warning.

**Other ways.** Asking only the leader fires when the leader alone is cut from the gateway. Requiring the warning of every node never fires beside a node that has yet to hear any gateway.

**Cost.** A full pool makes `status` exit 1 even if nobody is bound to it. `BatonAddressesLow` still goes by the sum, so a single pool gives no notice before it is full.

**Test.** `TestAFullAnchorIsReportedThoughOthersHaveRoom`, and the last case of `testdata/alerts_test.yaml`.
