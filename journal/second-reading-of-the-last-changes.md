# A second reading of the changes after 1a09c4aa

**These verdicts are model-labelled.** Their reader wrote none of the code. A verdict rests on reading alone, unless it names a test.

## The probes

The subject is [deb41868](probing-a-ue-after-a-cancel.md). No way was found to use a NAS COUNT twice. The reading followed two targets in a row, a handover within the edge during a loan, idle moves, rescues, and a takeover of either edge. An idle UE's target leaves out no count, but a UE that is lent to one can get no connection to be probed on.

Two other counter-examples held in the rig.

**3420.** A satellite that is setting has its gNB ask again as soon as it has cancelled. That stopped the probe's timer, and a dead target keeps a request waiting for 4 s. So a UE that only listened still lost its call. Probes now go on until the next command, on a timer of their own.

To allow only that would use a count twice, as `spec/probes.pml` shows without `FINAL`. The three were counted from the command, and the next target's context is from before that. They are now counted from the request. To refuse the second request until the UE had answered was the other option. It was not built, since a gNB may then wait seconds, also for a sound target.

**3421.** The command that follows 128 skipped counts was sent once, and counted as heard. If it was lost, the next came 259 counts after the last that the UE had, which could then open no message. That takes 86 handovers on one connection, which is some hours of a UE that never goes idle. Only the UE's answer now clears the figure, so every target repeats the command until then. A lower threshold would only have asked for more losses.

**Real UEs.** OpenAirInterface's UE and UERANSIM's both work a count out from its low octet, take any gap under 256, and answer the command. UERANSIM also drops a message whose low octet is that of any of its last 16, which gaps could bring about. It makes no handover, so it meets no gap. Neither was run, and the standards' own texts were not at hand.

## A deposed member's word

Since c3ffe76b a successor bills its predecessor's last piece if that says that it left. **3423:** to leave is not to arrive. A machine that is cut off just after its mirror's acknowledgement loses the piece and its word of it together. If the cut ends within 2 s it steps down and says that the piece left. The successor's own Echo Request then proves it. In the rig that billed a frame which no gNB had had. The model has no loss on N3, and a machine that is cut off in the pair's tests sends nothing at all, so neither showed it.

Now a member gives its word only if it has stalled since its mirror last answered. A stall and a cut together can still bill that piece. The rest stands: a late send, a UE that leaves, a successor's restart, and a piece that was stopped at its check.

## A name that came back

At 317c89e0, seeds 1000 to 1249 of `TestGNBSeeds` passed, and so did those of `TestWholeEdgeSeeds` but for 1074. **3425** is older than these changes, which only shifted that seed's timing. A UE left in the middle of its rescue, and its stalled edge woke and renamed it. Its holder found it by its MAC, and gave it the new name. But two edges that it had passed still asked about its earlier messages, which verified too, and so gave it the old name again. The edge that it was under then knew nobody by its name, and had it register afresh.

A message that renames a UE now raises its uplink count to that message's, so no earlier one verifies. To keep both names was the other option, but a third would undo that. An edge that has once held the UE can forge such a message, and so cost a half-rescued UE its session, as it could before by the name.

With the fix, seeds 1000 to 1799 pass, as do 1250 to 1949 of `TestGNBSeeds` and `TestConditionalSeeds`. 1a09c4aa passes seeds 1000 to 1999 without it.

## The judge of credit

The model in `test/outside/money.py` follows the manual: the allowance, then the bundles by their expiry, then the rest. Each round begins from the last reading, so no error can hide between two. Nine in ten rounds are judged to the byte. Four things were too wide, and are mended:

| What it accepted | Now |
|---|---|
| Any edge's takeover, planned or not, excused 220 ms of every UE's packets, each way. A call's uplink could be 28 kB short, where 72 bytes were. | Only an unplanned takeover excuses any, and only what that edge delivers. The same call may be 2 kB short, or 10 kB in its downlink. |
| A home that refused every sale passed, since the model left such sales out. | A sale must be taken. |
| A home that held credit for ever passed, since the rule for speed took held credit off, and the count of such accounts could not fail. | Credit may be held only after a fault has severed its UE. |
| A month that was never renewed passed, if the account was read within 1.3 s of midnight. | An account must have had two months by the end. |

The records of two earlier runs, with 2,969 readings and 1,508 sales, pass the stricter rules, and each new rule flags a record that is damaged for it.

These are still wide. A takeover excuses all of its 220 ms, where the limits allow one voice frame, since the record does not have the moment of the death. A bill is judged as a sum for each UE and way, so an excess can hide behind a shortfall, and its division into voice and data is not judged. No round is long enough to pass the 512 KiB or the 12 s after which a plan must be slowed.

## Tests that accept more

| Change | Verdict |
|---|---|
| 76e175ab: the target is cut off in the test of a successor's doubt | **Stands.** The old cases demand what they did, and a new test has a live target. c42c5cd1 took from that one an answer that was meant for the predecessor. So nothing tests that such an answer is ignored, though by the code it is. |
| 6158a1fb: `TestARetiringCoreTakesNoPhoneOnceItIsEmpty` sends a last drain | **Stands,** though it needed a commit of its own. A core is removed only after that drain, and the test then demands what it did. |
| deb41868: the test of 3020 | **Stands.** Its bound is the same, and it now checks the bill. It has lost its case of a live target, which other tests of cancels have. |
| 0cde1c0c: `TestCountersTakeATenthOfTheirSize…` went | **Stands as a trade.** It tested a coding that is gone. Its successor allows the mirror's link half of a record's size, not a tenth, and compares every record where that compared one. |
| 8b07b501: the test of 3100 has another story, and lets a bill be one packet short | **Its reason holds,** since that packet's round ends in the cut. But the old story, whose bill is exact, went with it. That is back, as `TestAGNBThatStallsThroughATakeoverProvesEveryPacket`. |
| 10727745: rule 4's transcript ends its first move sooner | **Stands.** It expects the same lines, and one thing more. |
| 186dc749: a pressed edge loses four stale frames of five | **Stands.** It follows the new rule, and is as exact. |
| b1410aab: no history need have a packet that its UE dropped between two gNBs | **Stands.** No edge sees it, and the manual leaves it out of a `loss` line. |
| d88f74af: the outside check accepts a move to a refuge | **Stands.** It is only for the other core of an announced move, while the UE's own is dead. |
| ec54378a: the outside check's allowances | **Stricter,** but for two new ones: a drop in the last second of an act is not judged, and nor are the missing drops of an IMS callee that only echoes. |
| 49770506: 4,096 idle moves may be under way, not 3,072 | **Stands.** The test follows the constant, with a larger crowd. |
| 8809bea7: a new case of slow machines has cards at 1.2 times, where the others have 1.8 | **It was eased after it had failed,** and the failure is listed as 3261. The old cases are as they were. |
| d99d6b5c: the new `TestAHistoryHasADropJustIfItsCallHeardOne` | **It replaces no test, and is strict about false drops.** A silence may be listed from 250 ms, and must be from 500. But a quarter of its runs may miss a drop, where one in 30 does, so misses could grow severalfold unnoticed. It also lets every UE lose its session once an edge has died, which is far wider than 3187. |

## The other changes

| Change | Verdict |
|---|---|
| 9b7d37da: a target's answer ends a successor's doubt | **Stands.** A target also answers while it waits to commit, but its word of the UE's arrival is ahead of that in one ordered channel. |
| 6158a1fb: `admin.Drain.Last` | **Stands, after 3422.** Its `Since(6)` gates nothing, since changes are logged in the newest format. 0.7.0's logs and snapshots replay as they did. |
| 12e81404: no rating version between two plans with no allowance | **Stands.** Below level 6 the moment is the same as before, so no released log replays otherwise. At level 6 late bytes still find an ended month among the remainders. |
| c8e198a7: slow machines | **Gated.** A report has the new byte only from level 6. |
| fcf3b76c: a welcome has priority | **Gated.** |
| 0cde1c0c, 1da083fb, 28a7e689: the mirror's stream, the log and the courier | **Stand.** A put that is left out is always followed by a later put or a deletion in the same turn. The courier's bytes move only under the lock that it sends under. |
| 8d008594, 3907fab5: shared buffers, and copies kept only as records | **Stand.** Each state is copied before the next is taken, a staged phone keeps no pointer into the scratch one, and a sealed copy's nonce is still drawn. |
| 6e047421: a checkpoint waits for a copy that is due | **Stands.** One of a new epoch, and a successor's first, go at once. |
| 22fc4f36, 4f5c566a, d0b6ee9e, ac779d2b: answers, verdicts and forwarded packets | **Stand.** Each can only take bytes off a bill, or wait longer for a gNB's own answer. |
| 5b53dc01: a full target refuses a call in its preparation | **Stands.** In the rig, 128 handovers had exact bills and no doubled packet, and each call came back once there was room. They varied the refusal, forwarding, prepaid credit, a UE that stays up to 3 s, a cancel, and either edge's takeover. In a conditional handover the call stops at its command, and so seconds before it need. |
| b0349aff: an emergency's question has priority | **Needs no gate.** A node of 0.7.0 ignores that byte of a radio datagram, and authenticates it as it comes. |
| 1ba92a8c, f73c75e9: a mirror's note of a late turn, and lanes that are opened side by side | **Stand.** The note is committed and deleted with its list, and no memory changes until all have been read. |
| d99d6b5c: the numbers about a silence | **Gated.** Its new fields are in messages of level 6. A gateway of 0.7.0 takes the longer leap for a new numbering. Numbers only rise, so no packet can come twice. |
| 8809bea7: a beacon says that its replica is slow | **Gated,** since no node has a measure of that below level 6. |
| 3757a66c: a successor goes on with a silent gNB's rounds | **Stands for the bill.** An answer that the predecessor had read counts as lost, and every UE is restored before a write-off. But that restoring is done in one turn, lane after lane (3426). |
| a18cd508: the gate is asked before N3's second queue, and no credit is freed at Handover Required | **Stands.** A last state and a new connection still free it. |
| bb421926: a drop is dated by its call's last frame | **Stands.** No message has changed. |

## What this reading missed, and did not do

3b347aab narrowed the limit of 700 ms unbilled to a gNB that is unheard for 10 s. That is wrong for a cut that loses only the answers, as a later run with real processes showed (3451). The trial of 5b53dc01 had no call that pauses.

On d19098c9, seeds 3000 to 3199 of the edge, whole-edge, conditional, gNB and upgrade simulations passed. No real process, lab scenario or node of 0.7.0 was run.
