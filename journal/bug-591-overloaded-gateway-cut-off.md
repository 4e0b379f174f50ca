# Bug 591: an overloaded gateway that is cut off and then dies leaves too much unbilled

**A limit.** [A mirror with a fixed window](mirrored-gateway-counts.md#what-failed) was tried, and dropped half the calls. It is the limit that [bug 218](bug-218-liars-and-starved-gateways.md#why-the-other-two-have-no-fix) proves: keeping to 100 ms here would drop calls, or bill bytes that were never delivered.

**How it showed.** In one play of `TestLoadedSeeds`, when a few more bytes in the homes' snapshots had dealt the seeds anew. One phone's bill lacked 1,560 bytes of uplink, where the checker excuses 1,260.

| time, s | what happened | the card's queue, ms |
|---|---|---|
| 4.58 | The gateway's card is slowed. It keeps up. | Under 7 |
| 5.60 to 5.70 | Phones have resumed at another plane, and the card gets 2.4 times its work. | 15, and then 161 |
| 5.91 | The last frame that an anchor will get joins the queue. | 261 |
| 6.19 | The links out are cut, and the Acks in the queue are lost. | 443 |
| 6.19 to 6.65 | Confirmations from before the cut go on coming out of the same queue. So the node goes on sending packets out. | 443 to 388 |
| 6.65 | It is killed with its slate. | |

Those 26 frames are 520 ms of the call. The node could not have known of the cut until about when it died.

**The first guess was wrong:** that a card with 1.2 times its work had been left to build a queue for 1.6 s, and that shedding second legs sooner would cure it. The queue came in one step, which looks just like a path that has become longer.

| option | what it costs |
|---|---|
| Send nothing out while 100 ms are unconfirmed | With this round trip, every call of the node is silent for over 300 ms and drops, whether or not the node then dies. |
| The same, only once the queue has been recognised as one | The same calls drop, and the bound still fails until then. |
| Have the anchor count first | A death bills what was never delivered. |
| Sync the slate to a disk in the background while confirmations lag | It would cover a power cut, though not the loss of the machine. A gateway needs no disk today. Not built. |

So a queue adds its round trip to the 100 ms, as a longer path does.

**Tests.** All three play the overload, the cut and the death.

| test | shows |
|---|---|
| `TestAGatewayProcessThatIsOverloadedCutOffAndKilledLeavesNothingUnbilled` | If the machine lives, the bill is exact. |
| `TestAGatewaysQueueAddsOnlyItsRoundTripToWhatGoesUnbilled` | The bound that does hold |
| `TestAGatewayThatIsOverloadedCutOffAndKilledLeavesLittleUnbilled` | The bound of 100 ms. It is expected to fail. |
