# Two cores can still serve one phone (open)

**Found by** a model that read the manual and the commit history for weakened promises.

**How it shows.** A phone with two radios renounces a cut-off plane with one, and goes on calling on board with the other: `TestAPhoneWithTwoRadiosIsServedByOneCore`. A SIM in two devices does the same. Once, a starved node sent under an old epoch 3.34 s late, and the phone rejected it.

**Cause.** A core that is cut off must serve until its lease ends, and nothing can reach it to say that the phone has left. A process that is starved between checking its lease and sending cannot know that it was.

**Why there is no fix.** The home could wait out the lease before it lets a phone move. Every call at a dead core would then drop for up to a minute, to stop a phone that is billed for what it gains. Nothing makes a check and a send one step, so the receiver's fence is the only guard, and it held.
The checker's `forked` stays for the same reason: no node has a part in both wakings, so none can refuse either.

## A SIM in two devices is not this bug

A second device has no session's keys, so it cannot renounce. It attaches afresh, and the home waits for the old core's lease.
`TestASIMInASecondDeviceWaitsUntilACutOffCoreHasStoppedServingTheFirst` shows that. The bug takes a phone that copies its running state to a second radio.

## The proof

Take three runs. In each, S is cut off at the same moment.

| run | the phone | what is promised |
|---|---|---|
| 1 | Stays at S | S serves it until the lease ends (`cut_off`). |
| 2 | Leaves for T, and S is dead | T serves it within 300 ms. |
| 3 | Does both, with two radios | |

S has the same inputs in runs 1 and 3, and T and the home have the same in 2 and 3. So both serve in run 3, unless one of the two promises goes.

A second reading looked for an input that the proof leaves out:

| way round it | why it fails |
|---|---|
| T tells S by the radio, through phones that both cover | The two radios need not be in one place, so S may cover no phone that T does. |
| The other end of the on-board call fences the old epoch | It does, once it has had the later one. A phone that only S covers never has. |
| S asks the phone for fresh proof that it has not renounced | The radio that stayed has all the keys of run 1. |
| A SIM that cannot be copied erases the epoch's key as it renounces | That rules run 3 out, but by trusting the phone's hardware, which the promises assume already. |

So it is a proof, for a phone whose state can be copied.

## The checker

`forked` excused any epoch that a liar had been offered, for good. It now excuses one only if the *other* half has gone on to a later epoch, with a ticket or the proof of a surrender, and counts each such seed in a mark.
The first narrowing knew only of tickets, and seeds 8593 and 8836, and four with random timers, showed the other way. The home could make that resumption wait for the withdrawn grant's core, and an honest phone would then wait out a dead target's lease.
It cannot go altogether, by the proof above. No phone with one radio gets it, and the lab has no others.
