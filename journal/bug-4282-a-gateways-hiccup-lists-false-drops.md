# 4282 and 4283: a gateway node's hiccup listed drops that never were

**Found by** a model tester of the core, on the real programs. With a feeder of 70 ms, one of two gateway nodes was paused or cut off for 250 to 360 ms. Histories listed up to 39 drops in a run in which no call was silent for over 252 ms.

| bug | the cause | the fix | the test, which fails without it |
|---|---|---|---|
| 4282 | A phone that turns to another node tells it how long its call was interrupted. It counted up to the new node's first Ack, though its frames had been heard for a round trip or more by then. | It counts up to its first frame for the new node. | `TestTheWaitForANewGatewayNodesAckIsNoSilence` |
| 4283 | A node that invites a call back forgets its last frame, but did so only if that was already 300 ms old. If the call came back a little later, its time at the other node was taken for a silence. | The node remembers the invitation until it next hears the call. | `TestACallThatIsSoonInvitedBackWasNotSilent` |

**The cost.** The figure of 4282 is now the least that the silence can have been. It leaves out the frames that were on their way as the old node stopped, which is up to a round trip's worth. So a silence of the uplink alone, of 300 ms to that much more, is not listed. The phone still witnesses its downlink exactly. To count the frames that the last Ack left open was not chosen, since an Ack counts bytes, and data among them.

**Its outside case,** on one busy processor: 0.8.0 listed 52 drops, of which 20 were false. The fix listed none, with pauses and with cuts. The longest silences in those two runs were 349 and 334 ms, so some true drops of that length were not listed.
