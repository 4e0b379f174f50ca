# A handover divides the credit

**The problem.** A target may have to go on from a snapshot, while the source has spent more since. There were two rules, and each had a bug.

| balance | rule | bug |
|---|---|---|
| 64 MiB or more | Go on blind. | [1460](bug-1335-ample-credit-is-spent-twice.md): the UE spent 16,072 bytes twice. |
| Less | Freeze, and tell the UE to go only once the target has the last state. | 1824: frozen UEs take no turns, so the gaps of a call's two ends add up. With the crosslink out it was 400 ms in the lab, and 160 to 277 ms in ten seeds of the simulation. |

Now the snapshot gives the source a slice, and a blind target leaves that unspent. The same simulated call is silent for under 100 ms. `spec/slices.pml` came first.

## How large

| option | verdict |
|---|---|
| 64 KiB | Tried in a prototype, where the overdraft went. But a call may wait 3 s for its turn, and a download passes 64 KiB in any preparation. Those would all take the slow way. |
| Stop the source at its slice | A stall with no fault at all |
| **Half of what is left, up to 64 MiB** | Chosen. Neither side notices, unless the UE uses half of its credit within one handover. |

The prototype checked the slice only when the target answered. The UE goes on spending until its turn, so the source checks again as it freezes. By then it cannot wait for the target, so the handover fails, and the gNB asks again.

## Who ends the reservation

| option | verdict |
|---|---|
| A timer, as in the prototype | A cut may last longer. |
| A hold at the home, as in a rescue | The home does not know that a target went blind. A hold for every handover would cost a log entry and two profiles each. It would also end too early: the target takes the greater of its own spend and the bill, and the bill trails by its own downlink. |
| **The target keeps it, and asks** | Chosen |

The source's answer to the commit says what it has spent, so in the usual case the reservation falls to that within a round trip. The home is asked only once the reservation is as large as the credit beside it.
That is the question with which a phone already asks for a gone receiver's count. The home answers with the session's bill, once every core and gateway node has reckoned.
An answer may include bytes that the target carried while it waited, so it only lowers the reservation. The answer to a target that has stopped is exact, and ends it.

The reservation is reported as open bytes, so the home holds it if the session ends first.

**Cost.** A UE whose handover went blind hears that its credit is gone about 15 s late.

## Bug 2055: the wrong witness

The home's bill was the only answer, and it failed both ways. It lacks up to a second of downlink that only a cut-off source edge knows of, so the UE could overdraw. And it needs every core and gateway, so any one that was away kept the whole slice.
The source's *core* has what is needed: the last spend that was reported, and what it has carried since.

| option | verdict |
|---|---|
| Delete the question, and let the target hand its reservation to the home as a rescue's hold | It would remove a mechanism. But a rescuer is stopped while the hold falls, so it can take the home's spend. A target is not, and the greater of two spends is not their sum. |
| Wait only for the cores that have owned the session | Uplink is billed by its receivers, so the bill is no bound without them. |
| A source drops its counts once it finds that it was cut off | No debt, but usage is lost that could be billed. |
| **Ask first for the most that the source's epoch can have spent, which needs one core** | Chosen |

The home keeps a prepaid UE's figures for its last four epochs. Two seconds after a blind commit the target asks, and the reservation falls to what was in flight. The bill then settles only that.
The home gives no bill while the source has unreported downlink, until the source is heard or ten minutes have passed. `FIGURE` and `WAIT` in the model are those rules.

A source that comes back may have dropped the session, or lost its memory, and then answers with no figure. That ends the wait too, since it is handing in any counts that it has.

**The limit** is a rescue's, and [its argument](bug-999-credit-is-held-after-a-rescue.md#what-no-core-can-do) is the same: a dead edge and a cut-off one look alike.
