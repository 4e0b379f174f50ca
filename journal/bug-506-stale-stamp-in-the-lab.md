# Bug 506: the lab said that a UE had accepted a superseded epoch

**How it showed.** In about one run in two, one or two standard UEs were "told" under their old epoch, between the commit of a move and its arrival.

**Cause.** It was the lab's record, and not the edge. No 3GPP message names an epoch, so the lab stamps what a UE hears with the last that its core has said.
A UE with no credit asked for a session, which fetched it. The new edge refused at once, 20 ms before its core's first answer, and the refusal got the old core's stamp.

**Fix.** The lab records that refusal with the arrival. Whatever an edge takes from a core still has that core's own stamp, and is judged as before.

**Bug 508,** NAS messages that a UE could not open, was [bugs 482 and 483](one-sealer.md) on real processes.

**Bug 510,** calls and sessions lost while only the crosslinks lose 30%, had two causes. The mesh sought no detour between edges as it does between planes, and a fetch gave up after [one silent round](bug-550-whole-edges-in-the-simulation.md).
In one run of that scenario, 4 of 120 calls now drop where 110 did, and no session is lost where 74 to 111 were. Phones with their own SIM drop none.

That was before a call's last state went in frames, on both legs. With those, three later runs dropped none, of up to 315 calls. But the link took both frames in 9% of handovers. The target then waited its 100 ms and went on blind, and the call was silent for 240 ms.
A source now repeats the frames up to three times, from when the commit is overdue. The longest silence was then 141 ms, in one run. `TestStandardCallsMoveBesideALossyCrosslink`.

Idle moves are still slow there: with 3,000 UEs and a window of 3 s, 3% and 6% of two runs' moves came after its end. The mesh takes that much loss for a policer, and slows its messages.
