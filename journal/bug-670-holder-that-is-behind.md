# Bug 670: UEs were sent away because their edge was behind

**How it showed.** `bad-day` with 25,000 standard UEs, on processors that had other work, left the edges seconds behind. 19,930 UEs registered again, and the lab reported three promises broken. `standard-storm` did the same on a busy machine.

**Lost sessions were real.** A UE whose window had closed turned up under the next edge, which asked the others for it. The holder had no time to answer, and had sent no checkpoint. After three silent rounds the UE was told to register again.
That rule was made for a dead holder. This cause is from reading the code beside two UEs' histories, and a scripted run then showed it.

An edge that the mesh still reaches is now waited for. The UE is released after 12 s, with its session, and tries again. `TestAUEIsNotSentAwayBecauseItsEdgeIsSecondsBehind`.

All edges must deny a UE twice, since it may be between two of them. With several rounds' questions queued, two old denials could pass for both. Answers now name their round. That has no test of its own.

**Two owners were not,** in the history that was read. After a rescue, the late edge sent its backlog under the old epoch to the gNB that the UE had lost. The lab wrote that down as accepted by the phone, which could not hear it.
For a while the lab wrote such a packet down as `astray`, and did not judge its epoch or its profile version. That has been taken out again. It had no bound in time, so it also hid an old owner that never stopped,
and two cores under one epoch. And the UE pays for that packet, which an edge that had read its gNB's release in time would not have sent. So it fails the run, as it first did.

**Epoch 0.** A packet takes its epoch from its edge's last note on N3. When a crowd's socket overflows, notes are lost with the packets, and a UE's first packets then show as under epoch 0.
The run fails for the lost notes, and its verdicts on epochs and versions mean nothing. The packets that N3 lost are billed, as all that are sent on it.

## Bug 671: edges that have fallen behind do not catch up (open)

After that fix, `bad-day` on a busy machine collapsed again. No session was lost, where 19,930 had been. But 2,592 of 2,625 calls dropped, and 23,225 UEs were stranded.
The lab still counted 39 violations of `single_owner` and 51 of `stale_rejected`, where it had counted 1,107 and 1,769, and 260 of `atomic_handover`. Its examples of the last are UEs that nobody served for over 5 s. None was traced.

An earlier build's one run, also on a busy machine, had kept every promise, with 5 calls dropped and 1 UE stranded. Whether the builds or the machine's other work made the difference is not known.
A guess at what keeps the edges behind: every stranger asks every other edge again each second, whether or not its last question has been read.

[Bugs 791 and 792](bug-790-bars-behind-a-backlog.md) have the causes.
