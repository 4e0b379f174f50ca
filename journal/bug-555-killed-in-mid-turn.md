# Bug 555: an edge that was killed left its last turn unbilled

**How it showed.** It was a stated limit. In the lab, 20 kills of an edge with 1,500 UEs and 360 calls left 109 of 1,683 bills short, by 10,244 bytes in all.

**Cause.** A turn sent its packets on N3, and then wrote its books to shared memory. Most kills land in a system call, and so between the two.

| option | verdict |
|---|---|
| Write the books first | The same kills then bill packets that never left. |
| Write them after each system call | The kill lands inside the call. |
| Write them first, and have the next process take back what was not sent | It must know what was, and undo receipts, spend and windows. |
| **Keep the packets in shared memory too, and have the next process send what was not** | Chosen |

`sendmmsg` writes each message's length into the caller's array as it sends it, and no signal comes between the two. With that array in shared memory, the kernel itself records what has left.
Books are written UE by UE, and a checkpoint may come in mid-turn. So each packet is labelled with the slate's version, and is owed only if its UE has a later record.

**Result.** The same run has 1,684 exact bills, of 127,807,353 bytes. It costs one more copy of each downlink packet.

**The next process no longer sends them.** A model that read this entry saw that the gNB may have dropped the tunnel by then, at once if it does not retain its UEs. Those packets were billed, and nobody took them: 440 bytes for 264 in `TestNobodyPaysForWhatAKilledEdgeHadYetToSend`.
The outbox says exactly which were not sent, and no core or sender has heard of them, since [no gNB has answered for them](dead-gnb.md). So the third option has become easy, and the next process takes them off the UE's count, its spend and their sender's receipt. The label says whether the UE paid.
A kill now loses that turn's packets, as it does those in the socket. A second kill, between the clearing of the outbox and that UE's restoring, leaves them billed.

**Another fault on the way.** In about 7 of 100 restarts within milliseconds, the file's lock was still held, though the killed process had been reaped. An edge would then have started with none of its UEs, and a gateway without its counts. They now wait for the lock.

**Test.** `TestAnOutboxSendsWhatWasCountedOnceThoughItsProcessIsKilled` kills a real sender 60 times. It fails if the next process sends everything again, or nothing.
