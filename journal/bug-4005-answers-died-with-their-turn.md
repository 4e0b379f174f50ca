# Bugs 4005 and 4100: answers died with their turn

**Found by** a model tester of starved edges. A takeover struck as a stalled gNB's Echo Responses were read, and every call's bill was short: 469 kB in six takeovers. That fits the untraced bills of 2524. Bug 4100 is what the fix of 3104 had left: a deposed member that is paused between its check and its read takes its successor's answer.

**Cause.** An answer is read once. Its reader's turn was never saved, so the successor saw a gap, and wrote those rounds off.

| option | verdict |
|---|---|
| Copy the answers aside after each read, as N2's packets are | A pause strikes most often as a system call returns, which is before the copy. |
| Peek, copy and then read | A member that wakes between the last two takes later datagrams unseen. |
| Record how far the turn had read, and play the rest again whole | Exact for refusals and forwarded packets too, but a record in every turn. |
| **Have the kernel write the batch into shared memory** | Chosen. It is there from the moment that it leaves the socket, which also closes 4100. |

Each member then moves a trace of each answer, refusal and forwarded packet to a ring. A successor reads both members' before its own socket, and looks at the other's before each batch. An answer does no harm twice. A refusal or a forwarded packet of the last 2 s may have been acted on or not, so that UE's unproven bytes come off the bill.

**Cost.** Half a megabyte of shared memory for each member, and what its batches touch. It works only where the members share their sockets. On a link the answers are lost with the machine, and their packets go unbilled.

**Tests.** `TestASuccessorOverhearsAllEvidenceThatAnotherMemberHasRead`, `TestAnswersThatAPredecessorHasReadStillProveTheirPackets` and `TestAForwardedPacketThatAPredecessorHasReadIsNotBilled`.

## Runs

The outside case was right once, and then wrong in one run of three, and in about two of three when three ran at once on three processors. Up to 30 frames of each call were unbilled.

**A wrong guess.** Only the first few answers were missing, so the lab's gNB was blamed: its socket drops what it has held for a second. That was mended, and led to [4111](bug-4003-old-packets-left-after-a-rescue.md#a-socket-dropped-billed-packets-without-a-word-4111), but four runs of six still failed.

**The cause (4112).** Prints showed the answers on the tape, and a successor that was given none. The fix of 4040 had meanwhile put the associations' tags in the same bytes of the same file, so each garbled the other. The tape now begins after them, and its test sets the tags too. The case was then right six times of six, three at once. It had passed by luck in between, whenever no pause struck inside the turn.
