# Bugs 665 to 669: a second sweep of whole edges

These came from the seeds from 40,000 on, once edges could use a refuge and the checker's [excuses were narrower](bug-613-two-registrations.md). Each was one seed.

| bug | what happened | now |
|---|---|---|
| 665 | A sender was billed for one packet twice. A handover's target was paused for 1.2 s, and a third edge took the UE meanwhile. The target then committed, and sent its backlog to a gNB that the UE had left. The sender had just had a new balance, so the two edges counted the packet under two accounts. | It has 666's root and fix: see below. `TestASenderPaysOnceThoughAPausedTargetCommitsAfterAThirdEdge` |
| 666 | A UE got packets twice. Its target delivered them and died before its source heard of the commit. The source had kept them too, and passed them on when a third edge fetched the UE. | A source in doubt marks its state blind, as a rescuer does. `TestAUEWhoseTargetDiedGetsNoPacketAgainAtAThirdEdge` |
| 667 | A session was lost. The source took a new epoch after its snapshot, above the target's. The last state was late, so the target woke its dead grant, and the source let the UE go. | `Freeze` refuses a phone that has sought or taken an epoch since its snapshot. `TestAHandoverIsOffIfItsSourceTakesAnEpochAfterItsSnapshot` |
| 668 | A UE was told to register again by the edge that had just fetched it. The home had refused that edge's old copy, and the refusal also stopped the rescue that the new copy needed. | A new copy clears it. The seed passed with that, and there is no scripted test. |

**Bug 665** was at first thought to have no fix, since nothing can stop a paused target from sending. But that needs no stopping. What matters is that the third edge refuses every packet which the target may take.
It can get the UE only by a rescue, or from a source that has cancelled and is in doubt, and with 666's fix it goes on blind in both cases. The test fails if that one line is taken out.

The simulation had hidden how common this was. Two edges' counts of one packet merge by maximum unless the sender's balance changes between the copies, so nearly every double count gave a right bill.
It now fails any phone's packet that two edges count, whatever the bill.

**Bug 669** had been a stated limit, and was by then the commonest failure: three seeds, and probably a fourth. A UE answers a rescuer's challenge, and goes back to its old edge before it has the new key.
That edge has not heard of the rescue, and gives it a new 5G-TMSI. When it has heard, it drops its copy, and the rescuer does not know the name.
The old edge could tell the rescuer, but it may be restarted first. So an edge now tries a stranger's MAC against the last 64 UEs that await a new key. The UE still has to answer a challenge.
`TestAUEThatGoesBackInTheMiddleOfItsRescueKeepsItsSession`.

One failure was the checker's: an idle UE that was barred while out of reach still believed in its address.

**The first form of 667's fix was wrong.** It failed the handover from a chore, as the phone asked for a secret. The edge could already have `Prepared` in its queue, and would then command a UE that it had not lent.

## A last state that is only late

In `bad-day` with 25,000 standard UEs, UEs with only data often went on blind. Their last state goes by message, and a busy edge's queue took over 100 ms. Each then lost its next packet, seconds later.
Only a call needs to give up so soon. Any other UE now waits 800 ms.

The usual seeds of `TestEdgeSeeds` then missed no last state at all. Their faults had always come after a step's messages had left. One aimed fault in ten now cuts the edge off in mid-turn.
