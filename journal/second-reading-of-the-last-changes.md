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
