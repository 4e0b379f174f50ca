# Only one edge seals under a NAS key

**Problem.** Bugs [481, 483](bug-481-restarted-edge-uses-a-rescued-copy.md) and [482](bug-482-late-commit-of-an-idle-move.md) were one fault. A UE's NAS context is copied to targets and standby edges,
and four different guesses said when a copy could be used: 10 s after an idle move, 3 s after a restart, once a core had answered, and 32 counts ahead. Each could be wrong, and then two edges sealed under one key and COUNT.

**The model.** `edges.pml` already has 7 million states, so idle moves, fetches and rescues went into a model of their own, `contexts.pml`. Its first form kept each NAS COUNT and had channels, and did not end in 100 s.
One bit for each copy, "another has sealed since we parted", and one message for each move made it 774,049 states. Without `NEW_KEY` it finds 483 in 308 states, and without `TAKE_BACK` 482 in 27,475.
It found two more that no test had: a source that seals just after a cancel which came too late (`LENT`), and one that moves such a copy on (`SHARED`).

| option | verdict |
|---|---|
| Doubt a copy when the UE's uplink COUNT has a gap, since it must have spoken elsewhere | Free for most messages. But an N2 handover needs no uplink NAS, and a replay has no gap. |
| Take the downlink COUNT from the uplink's, so that each message of the UE's buys its hearer eight | No edge need know of another. A replay breaks it, and an old copy would still answer, with an old name and epoch. |
| Lease ranges of COUNTs between holder and standby | A UE follows a leap of under 256. A holder whose standby is cut off would have to stop. |
| Derive a new K_AMF from the old (TS 33.501 6.9.3) | Defined only for a registration or a handover, and two rescuers would derive the same. |
| **A copy that may be old only opens. To use it, an edge runs 5G-AKA, takes a new epoch, and changes the key.** | Chosen |

The chosen one is the rule that epochs' secrets already follow: a machine that cannot know that it has the latest takes a new key. It needs no clock, and deleted all four guesses.
The old edge needs no notice either. It cannot verify the UE any more, so the UE is a stranger there.

**The new K_AMF** comes with the challenge, hidden under a hash of the right RES*. So the home is asked once for both, and an edge still has the key only if the SIM has answered.

**The order matters.** The key changes only after the home has given the epoch. The other order saves a round trip on the air, but a refused rescue would leave the UE with a key that the true holder lacks.

**Costs.** A rescue has one more trip to the home, with a log entry, and one more on the air. A source that is cut off from both its target and the home cannot serve a lent UE on a new connection:
it refuses, and does not guess. That touches only the UEs whose move was in flight at the cut.

**A third edge's word.** An edge used to ignore a commit or an offer that it had no record of, and could then keep a dead copy for ever. It now asks the home whether its epoch is the latest.
A target also keeps its staged UEs in shared memory, so that after a restart it can tell their sources that it never took them.

**Changed test.** "A message that an edge has taken unheard rescues nobody" had cut the rescuer off from the home too, where no challenge can now be had. It stops the holder instead, and demands the same.
