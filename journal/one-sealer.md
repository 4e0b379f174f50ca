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

## Rescues at level 6

This is for an edge with no mirror, or one whose members fail together. A UE cannot renounce a dead core. So an edge keeps a *standby* edge supplied with each UE's checkpoints: the target of an announced move, or else a *keeper*, which the first 12 bits of the 5G-TMSI name. An edge that hears an unknown UE asks two keepers who has it, and all edges only if they do not know.
When packets wait for a core that is lost, the standby pages through every edge. It passes its copy to the one that hears the UE, once the SIM has answered a challenge. That edge *rescues* the UE:

1. The home gives it a 5G-AKA challenge, unless the session has outrun its copy. The UE's SIM answers. A roamer's challenge comes from its partner, once the home has passed the copy.
2. It commits a handover with no last state. From then on the home refuses every other copy.
3. Once its core serves the UE, it gives the UE a new NAS key, by Security Mode Command.

**Only one edge at a time seals under a UE's NAS key,** so no NAS COUNT is used twice. After a rescue the old edge cannot verify the UE, and fetches it as it would a stranger.

A source *lends* the UE at Handover Command, or in an idle move. It seals nothing more for it until the target says that it has given up, or the UE is heard on its old connection.
No timer ends that. If the UE opens a new connection there meanwhile, the source rescues it from its own copy. `spec/contexts.pml` is the model.

A rescued UE keeps its session and its address, and waits for no lease. A roamer under another edge than its standby registers again. Neither happens while its edge still answers on the mesh, and the second not until that has been missed for 6 s.
What the dead edge had not reported goes unbilled, as with a phone that is switched off: about 600 ms of downlink.

### Limits

- An edge that has a UE's snapshot or checkpoint, as its standby does, can take the UE until its epoch changes. So can the target of a cancelled handover.
- An edge that once held a UE keeps the key of its late reports, and can forge usage for that session, as a former serving core can. It also keeps K_AMF, as a former AMF does.
- A successor with no last state cannot know what a prepaid UE has just spent. So when one is rescued, its home holds all its credit until its former cores have reckoned. It keeps its PDU session meanwhile, and can use only top-ups. `spec/rescues.pml` is the model. Below level 5 nothing is held, and one with under 64 MiB registers again.
- A keeper's copy is up to 200 ms behind. A rescue begins after a second with no word from its edge, so it saves the session and not a call.
- A UE that goes back to its old edge in the middle of a rescue is released there when that rescue completes. It registers again only if that edge has renamed it, and the rescuer has had 64 later rescues under way.
- A UE has a refuge only while a move of its cell is announced, and its edge reaches its home. An edge registers new UEs only through its own core.
- A gateway counts the 256 voice numbers that a successor skips as lost frames.
- An edge keeps 256 kB of each UE's downlink, 256 packets of an arriving UE's uplink, and checkpoints of 262,144 other edges' UEs for 10 minutes. It forwards no packets to an edge for which 4 MiB wait.
