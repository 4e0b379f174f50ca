# A simulation that is cheap enough to run by the hundred thousand

**Problem.** The handover's races last milliseconds and need two or three faults at once. A run of real processes takes
minutes and cannot be repeated.

**Choice.** (The stand-in mesh was later given up: see [simulation-real-mesh.md](simulation-real-mesh.md).) The real shards, replicas, packet paths and phones, on a stand-in mesh. The real mesh would add handshakes,
encryption and probes to every seed, and by resending it would hide the loss and reordering that the layers above must
bear. A seed costs about 35 ms of CPU for 15 simulated seconds.

The checker holds each epoch's key and reads every record that a node sends. Judging only from phones would miss a
second owner whom nobody happens to hear. The lease is the shortest allowed, 5 s, so that the revocation bound holds
whatever the links do and the checker needs no notion of who is reachable.

Gob numbers types in the order that a process meets them, and log entries hold those numbers. The package meets them all
at start-up, so that a seed's bytes do not depend on which seeds ran before it.

**What it found.** None of these broke ownership. All are fixed.

| fault | how often | kept as |
|---|---|---|
| A packet between phones, switched on board and then repeated through the anchor, was billed twice to its receiver | 230 of 4,000 seeds | the byte check |
| A late voice frame that was never delivered was metered in place of another frame's spare copy | 4 of 4,000 | the byte check |
| A source that restarted just after a release said that it had taken nothing, and the repeats were billed twice | 1 of 20,000 | `TestSourceThatRestartsAtTheReleaseCausesNoDoubleBill` |
| A barred phone never probed, so if its session ended unheard it had no service for five minutes | 1 of 4,000 | `TestBarredPhoneNoticesThatItsSessionHasEnded` |
| An attach under the home's own cells went to one replica, dead or not, for ever | 1 of 40,000 | `TestAttachAtTheHomeOutlivesAnyOneOfItsNodes` |
| An on-board frame was lost when its receiver's session was dropped while it crossed between replicas | scripted | `TestFaultFreeHandoverLosesAndDoublesNothing` |
| A phone followed the first replica to send a notice, so two meters each spent the same balance | scripted | `TestPrepaidServiceStopsAtZero` |

The first byte check compared the bill with what cores sent, copies included, and 3,000 seeds passed it. Counting each
packet once is what exposed the first three.

**What it missed.** The lab found both of these first, and each now has a check. A phone accepted replayed downlinks once a
second stream had reset its window: 24 of 4,000 seeds show it. A profile change lost a frame or two, because a replica
other than the carrier told the phone first (`TestProfileChangeLosesNoFrame`).

**Unexplained.** One seed, on code that was never committed, had a replica count one Raft message as malformed soon after it
restarted with an old disk. It has not recurred in 300,000 seeds, any of which would fail on that counter.

**Tests that were wrong.**

- A replica was to stop serving at the instant it applied a release. It may now wait up to 45 ms for a lull in a call. The
  check holds the carrier to that, every other replica to the instant, and any replica to silence once it has sent the ticket.
- The final checks raced with a packet that was held back for five seconds, and with a phone that got a freed address. They
  now fix what is owed before they wait, and start again if a refused phone can be served.
- Seed 87065 failed `revocation` on a deleted subscriber's old session, which said "barred" under its last version after the
  IMSI had been provisioned again. Later versions belong to the new subscription, so that one barred version is now exempt.
- Calls between phones were to be billed exactly. A repeat is now free to its receiver, since nobody can tell whether the
  original was switched on board or fenced. One frame a handover may go unbilled, and none may be billed twice.
- Every fault-free call was to be silent for at most 120 ms and the retune. Ends on different shards are not paired and
  reached 152 ms, so that case was held to the promised 300 ms for a time. It meets 120 ms now, and that limit is back.

## A branch that was reached by luck

Widening the storm made the 600 seeds miss `dropped_profile_behind`, which fails the test. Only 22 seeds in 6,000 reached it, so one change in nine would have done the same.
The 600 are as they were. Another 300 also stall a carrier while a profile changes, and 16 of the 900 reach the branch.

With those faults, one seed in 100,000 counted an honest message as malformed: a follower's rejection of entries that only the leader's previous life had. It was dropped, which was harmless.

Seed 42317 then broke `single_owner`. A fenced original reached a former owner late and used up the balance, and that replica told the phone so under the epoch that it had given up. The phone had
fenced it. The replica now only meters the packet.

## A limit that echoes used up

`TestNothingIsLostOrDoubledWhileNodesDie` failed once: one phone saved no record for 40 s. That test tops one subscriber up without a pause. The phone echoes each version, and the echoes
took all of its 20 signals a second. A scripted flood of top-ups failed the same way in every seed. An echo asks nothing of the log, so it no longer counts.

## The sweep of the last release

At commit `61fef81`, seeds 700,001 to 720,000 cover 143 simulated hours, with 82,597 handovers, 126,894 resumptions and 119,081 kills of nodes. None fails.
About one seed in 30,000 fails `progress` like this: a datagram that was held back for 8 s arrives after the healing, and its bytes reach the ledger just after the 20 s allowed for the queues to drain.

Those seeds had allowances that the promises do not: downlink was held only to what went on the air, a phone whose reports might not have got through was excused 11 s,
and a gateway that died near any other fault was excused all that it had not handed in. The checker also attached a detached phone again so that it could report, and switched off one that a full pool refused.
With those taken out, and the new faults put in, 9 of the first 400 seeds failed at once.
