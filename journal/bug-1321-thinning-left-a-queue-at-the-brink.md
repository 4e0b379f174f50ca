# Bug 1321: thinning left a queue at the brink, and ended too soon

**Found by** the trace of [bug 1320](bug-1320-second-legs-stay-on-a-thin-relay.md).

| cause | fix |
|---|---|
| The first round thinned just the calls that did not fit. They still send a fifth, so a queue of 90 ms stood for a second, and any burst overflowed it. | Behind a long queue, the round allows for that fifth. |
| A replica made all its calls whole when its siblings' queues had gone, though its own had not. Its load leapt to 125%. | A queue that was shared counts until it has gone. |

**Cost.** Up to a quarter more calls are thinned behind a long queue. No more are ended.

**Tests.** `TestThinnedCallsLeaveALongQueueRoomToDrain` and `TestCallsStayThinnedWhileOnlyTheirOwnReplicasQueueIsLeft`.
