# A liar's sender, and a starved gateway

**Found by** a model that read the journal and the commit history for weakened promises.

- **A liar can have an honest sender overspend.** It takes packets, and answers that they never came: `TestALiarCannotHaveItsSenderOverspend`. To everybody else that is the same as a radio that lost them, whose credit must go back.
  So one of "service stops at the balance" and "a lost packet costs nothing" must give way. [lying-phones.md](lying-phones.md) has the options. The checker's `denied` allows just those bytes, and stays.
- **A gateway node that is killed while overloaded leaves more than 100 ms unbilled.** See [loaded-seeds.md](loaded-seeds.md).
- **A phone was once refused with 9,688 bytes left.** It was not reproduced. A balance includes what is held, which would look just like that, and `subscriber show` now tells the two apart.

The first two are limits, and not faults that a fix is awaited for: [the proofs](#why-the-other-two-have-no-fix) show that each would take the breaking of another promise. Their tests stay, and are expected to fail, so that a change which does better is noticed.

## The unheard phone (fixed)

**How it showed.** A phone whose uplink was dead took a packet, and 2 s later 300 ms of downlink from another replica. Seed 34873 and loaded seed 1710 took 1.2 and 1.08 s.

**Cause.** There were two. The phone began its 300 ms of doubt at the second replica's first packet, however long ago its second had begun.
And a replica let a flow that had paused go on until 1,050 ms, where a steady one stops at 950.

**Fix.** The phone keeps the time of the first packet that nobody is known to have been told of, and which replica has sent them all. That replica ends the spell itself, now at 950 ms.
After that time the phone keeps any other's packets, reports, and takes them when it is heard (`phone/unheard.go`). This replaces the doubt.

The first version took "I hear you" as proof that the last report had arrived. A replica says that for 100 ms after the last record, so a call took 1.16 s. A request for a report now moves the spell's start back.
The second took the kept packets before the record that freed them. One of them could make a call leave with its ticket, and that record then had it served under the old epoch again.
Seeds 234 and 1380 with random timers found that minutes after it had landed: `TestAPacketThatHasWaitedAndEndsTheEpochLetsNoOtherInUnderIt`.
Having every replica ask before its first packet would be simpler, and would add a round trip and two signals to every packet of a sparse flow.

**Cost.** One radio round trip, for the first packet after a pause that comes by another replica. Nothing is lost.

**Test.** `TestAPhoneThatIsNotHeardTakesNothingFromAnotherReplicaAfterAPause`, and for the two seeds `TestAPhoneThatIsNotHeardTakesNoFurtherSecondOfACallThatFollowsADownload`.

## Why the other two have no fix

**The gateway node.** Say that its word takes a time D to be confirmed, and take two runs that differ only in that its link fails at some moment. It has the same inputs in both for D.
If it sends out more than 100 ms of packets meanwhile, they go unbilled when it dies. If it does not, it carries only 100 ms in each D on a sound link: that was the attempt that lost 44% of frames.
If it has them counted beforehand, its death bills what was never delivered. A file of counts on its own machine would help with a kill, and not with a loss of power or of the disk.

**The liar.** Every node has the same inputs whether the radio lost a packet, or the phone took it and says that it did not. The credit comes back in both runs or in neither.
The checker's `denied` now covers only what the liar took of that balance after it split, and counts each seed that needs it in a mark.

## The lost Ack (fixed)

The argument above was once taken to cover seed 490 with random timers too. There one Ack is lost on a quick link, the flow pauses, and the node dies just after its next packet. It does not: nothing need be held for that.

**Cause.** A lone packet waited 50 ms for its Ack, though that Ack was also the only stand-in for the last.

**Fix.** A gateway acknowledges at once a packet that comes 100 ms or more after the first one which its last Ack covered. So any one Ack may be lost. What is left is the turn between the write and that Ack, and several losses in a row.

**Cost.** One more note at the start of a burst. A sparse flow has as many as before, sooner.

**Test.** `TestAGatewayThatIsKilledSoonAfterALostAckLeavesLittleUnbilled` has the old script, and two in which the link is cut before the second packet.

## The exact rule, tried again

A build dropped a phone's packet while any that it had sent out over 100 ms before had an Ack that the anchor had not confirmed. It passes the marked test, and 5 of the 8 loaded seeds. It does not see an Ack that is lost while later datagrams arrive, or that dies with its replica.

| delay added on the gateway's way out | frames lost | longest silence | today |
|---|---|---|---|
| Up to 60 ms | None | 22 ms | None lost, 22 ms |
| 100 ms | Under 1% | 38 ms | The same |
| 200 ms | 64% | 257 ms | The same |
| 400 ms | 78% | 457 ms | The same |

It fails `TestPathToAGatewayThatSlowsForGoodCostsOnlyTheDifference` at +100, +150 and +250 ms, the last with silences over 300 ms. So one slow path would drop every call, to save a fraction of a second's bill if the node then also died. It is not in the code.

Holding such packets and letting them out in bursts would lose no frame, and satisfy a checker that measures the busiest 100 ms of deliveries. As much of the call would go unbilled as now, so that is no fix.

## Seed 5644, traced

The half of the liar that answers the sender says 4,380 bytes of 7,860. The other reports more to the home. The sender has spent its refund before that receipt exists anywhere but in the liar, so the home can only bill it past the balance or leave it unbilled.
Both are broken promises. The one case in which the sender can know in time was [bug 328](bug-328-denied-and-then-admitted.md).

The liar's proof assumes that a phone can use a packet without saying so. A key that is released only for acknowledged packets would end that. It would add a radio round trip to every frame, and bill a phone that dies between its word and the key.

## A process that is killed (fixed)

The proof above is about a node that leaves nothing behind. A kill, a panic or the kernel's want of memory leaves the machine, and the node's unit starts it again in a second.

**Fix.** A node writes each count that its home has yet to log on a *slate*, a mapped file in `/dev/shm`. Its next process puts them in its batches, under their own life. A batch could already name an earlier life, so no message changed.

| where | verdict |
|---|---|
| A file on disk, synced | Would outlast a power cut, and put a sync before every packet. |
| A mapped file on disk | Writes to it stall while its pages are written back, and a power cut loses the last seconds anyway. |
| A write for each turn | A system call, and up to 32 MB a second. |
| Shared memory | Chosen. One store for each packet. |

The file's name has the federation's authority and directory in it, so no other federation takes its counts. A restore and an accepted loss skip the sessions that it can name.
So does a federation that is wiped and founded again in place, since [bug 356](bug-356-slate-outlives-a-wipe.md). [Bug 353](bug-353-credit-back-before-the-slate.md) was another fault of the slate.
A file that another user could have written is refused. The node then runs without, and says so.

**Cost.** One more cache line for each uplink packet, and 32 bytes of memory for each unsaved count. A killed node that never returns leaves its file until the machine restarts. A container must keep its `/dev/shm` across restarts to gain anything.

**What is left.** The packets of the write in which it is killed, and the loss of the machine. `TestAGatewayThatIsKilledBehindASlowLinkLeavesLittleUnbilled` and the simulation's old kill still lose the slate, so they are as hard as before.
The seeds now also kill the process alone, for which the checker allows nothing.

**Tests.** `TestAGatewayProcessThatIsKilledBehindASlowLinkLeavesNothingUnbilled`, and with real processes `TestTheExportHasAllThatAGatewayTookBeforeItWasCutOffAndKilled`.

## The overdraft, as a script

Seed 5644's kind showed only in whichever seed drew it, and `TestSeeds` excused it by number. Each change of a message moved it.
`TestALiarCannotHaveItsSenderBilledPastItsBalance` now plays it: 243,500 bytes are billed to a balance of 200,000. The receipt must be on its way to the home while the sender spends its refund.
A first script kept the half that took the packets unheard until then, and its receipt was never billed.

`TestSeeds` knows the kind by its cause: it is the seed's only violation, and no more than a liar took of that balance. More than two such seeds in 900 fail it.
