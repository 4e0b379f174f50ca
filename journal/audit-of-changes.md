# Auditing standard UEs, texts, reshapes and upgrades

## The problem

The [audit](audit.md) judged native phones in a federation that never changed. This release promises four more things, and only checkers that grew up with their code had judged them.

## Options

| option | verdict |
|---|---|
| A second recorder, with real `baton gateway` and `baton phone` processes | Rejected. It would see no epoch, and would lack the 38 rules about fences, balances, repeats and restores. Those are what a reshape is most likely to break. |
| **The same recorder, which follows the file and has UEs among its phones** | Chosen. Every old rule now also runs through a reshape and an upgrade, and UEs call native phones. |
| A schedule for texts only | Not enough. Texts are sent in every schedule, from a random source of their own, so the old schedules draw the same moves as before. `texts` only sends ten times as many. |
| Old phones and gateways, rebuilt inside the new recorder | Not needed. `elders` runs cd0bc24's own recorder and judge. It cannot finalise, since those gateways stay old. |

## What it found

| fault | how it showed | outcome |
|---|---|---|
| `apply --remove` never ended under load. | Exit 1 after 64 s, in the first run of `shrinkage` | [Bug 821](bug-821-retired-core-never-empty.md) |
| A retiring core sent calls back to a setting plane, and then refused them. | Two calls were silent for 800 ms, in the same run. | [Bug 822](bug-822-retiring-a-core-drops-arrivals.md) |
| The manual said that a bar keeps the session. A UE's ends, and an idle one is not told. | Three addresses went to other phones, 0.4 to 1.9 s after a bar, while a UE still believed that it had them. | None of those UEs passed another packet. The manual and the rule now say so. |

## Rules and schedules that were changed after their first run

Each was written from the manual, and met something that the manual states elsewhere. All make the judge allow more, so they are listed for a second reader.

| first form | what it met | now |
|---|---|---|
| No address goes to another phone while a UE believes that it has it. | The third fault above | It may after a bar or a deletion, if that UE passes no packet before it learns. |
| A UE loses its session only with an edge that is dead. | 35 UEs left a plane that was cut off with its edge, and were told 5GMM #9. | A cut counts as a death. So the judge does not demand a rescue, even where a standby should have had a copy. |
| A UE's context is at an edge that has covered it. | One idle UE lost its session with an edge that had not. The likely cause is a plan with a wrong target, which that record did not have. | The record has each plan's target, and that edge counts too. |
| A UE's downlink returns within 5 s of a fault. | Nobody can page a UE whose edge has lost its memory. And a packet waits 8 s for its last page, so a fault also takes those sent before it. | Both are allowed, for downlink only. |
| Only a new registration lets a UE's texts pass one another. | A rescued UE's three texts passed three in a cut-off core. | So does a move with no handover, beside a core that is cut off or down. |
| A UE that gets an address after the roll call has failed it. | An empty pool tells a UE to wait for up to 30 s. | It is not called. |
| Cells go on moving into a core that is being retired. | A draining core refuses a move that nobody announced, by design. | Such a cell turns back. An announced move must still be taken. |

A second reading accepted those seven, and found an excuse that was too wide: any session of a prepaid UE could end. Now only its PDU session may, and not its registration.

An eighth came later. A UE lost one packet with its edge's memory, sent nothing for 23 s, and lost the packet by which it learned of that. It was served 145 ms later, and the judge called it stranded for 23 s.
Its 5 s now count from its first try after such an edge is back.

## Wrong guesses

- **Half the phones would fit two processors.** With 1,100 or 550, a schedule took 1.7 to 2.0 of them and had silences of seconds. Most of the cost is the 18 nodes' turns. On four it takes about 3.2.
- **`baton up` could run the nodes.** It gives each node a session, and with scheduler autogroups each session gets an equal share whatever its priority. The recorder stalled for up to 6.8 s. The script now plays the supervisor.
- **`finalise` was at fault** when it did not hear the gateways. A gateway reports its release only once it has been told what its machine lacks, which `baton gateway` does and the recorder did not.
- **The phone was at fault** when it divided by zero after a restore. The recorder had given one `Beam` a successor with fewer shards. `baton phone` makes a new one, and the recorder now does too after a reshape.
