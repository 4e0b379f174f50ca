# Two edges hold one phone

**Problem.** A standard UE does not carry its flows, counts and credit from satellite to satellite, so its edges must. The protocol takes a phone to be in one place. A gNB may cancel a handover that the UE has in fact completed, and the last state may never arrive.

A prototype copied the phone by reflection, and took an unmodified PacketRusher through 20 handovers: 1,100 of 1,100 frames up with 28 ms of silence, and 1,065 down with 81 ms, 34 of the 35 lost beyond N3.
A staged grant was offered in 1.5 ms, against 10 through the home. It handled no race, and its times were good only on one machine.
The rival, with N1, N2 and N3 inside the serving role, was only reasoned: about twice the code, the same front for many shards, and it survives a death only with features that no simulator has.

## Who decides

| option | | |
|---|---|---|
| The source releases, as for a phone | A release cannot be undone, and a gNB may cancel after the command. | |
| The command waits until the target has the last state | No state is ever lost, but a crosslink's round trip joins the gap: 30 ms of the 60. | Not built |
| A cancel needs the target's consent | A source that is cut off could not serve on. | Not built |
| **The target commits by renouncing, and the source may always thaw** | Nothing to undo. Both may run for a moment. | Chosen |

The model then showed what the chosen one needs: a source that has thawed must seek no new epoch until it knows where the UE is, and a target without the last state must refuse old stamps and skip numbers.

## The bill

The home keeps the greatest reading of the downlink. If two edges add to it, the smaller share is lost.

**First design: amend.** The source sent its final state when it heard of the commit, and the target added the difference. It passed the scripted tests. It was wrong twice under faults:

- It added to receipts too. Both edges had taken the same packet from another phone, whose sender paid twice. 1 seed in 100.
- The amendment needs both edges alive, in touch, and still holding the session. 4 seeds in 2,000 were underbilled, by 60 to 900 bytes.

**Second design: branches.** An edge that cannot know that it is alone begins a new count, and the home adds them. Each edge reports its own, and no message between them matters to the bill.
It is less code than the first, and none of 1,000 seeds was underbilled. A count for each epoch would do the same, but a session would gain a row every seven minutes. A branch costs one only after a cancel or a lost state.

Branches showed that a home answered a late report without logging it if it had seen a higher number. With two reporters that lost the lower one's bytes.

A prepaid UE overspent 100,000 bytes by 24,820 in one seed: the thawed source and the target both spent the same credit, cut off from each other. The source now holds a prepaid downlink until the target answers, or the UE sends.

Once edges could restart and rescue, 12 of 3,000 seeds failed, of five kinds:

| what broke | why | now |
|---|---|---|
| A sender was underbilled | Its count of uplink to phones, which caps their receipts, had two writers as well. | It has branches too, and a late report with a lower number is logged for any count that the home lacks. |
| A balance was overspent after a restart | The books had the spend, and not what was open. | They have each flow's figures. |
| And after a rescue | A successor cannot know what was spent since its checkpoint. A reservation would stall a UE whose standby is cut off. | With under 64 MiB of credit the UE registers again, so the home's holds apply. |
| A packet arrived twice | A receiver takes a number from before a leap, under a later epoch, for a new one. An edge that a rescue had overtaken got another epoch, and repeated its last packets. | A successor that skips repeats nothing, and the home gives an overtaken edge no secret. |
| A profile went backwards | The simulated UE was told of a profile while it was between gNBs. | The simulation was wrong. |

The next 1,900 seeds had two more. A count that was in both the checkpoint and the books became two at each restart, so after 12 restarts a phone had thousands to hand in.
And a UE that was handed over before its rescue had taken an epoch lost its session, since the home kept the next secret for the rescuer. Such a handover now fails, and is tried again.

3,000 more had two again. The first of those fixes had raised a sum of receipts ahead of its parts, which overbilled a sender by 640 bytes.
And a source dropped its books once the target had the last state. When its core and then the target died, 600 ms of downlink went unbilled though the source lived. It now always hands them in, for one more log entry at the home for each UE with traffic.

Seeds 20,000 to 24,999, which had not been played before, then all held: 24,761 handovers, 4,487 deaths of an edge and 2,753 rescues. Each earlier batch of new seeds had found something, so more may.

## What a handover loses

The first runs lost the data that was in flight on the source's feeder, in 4 of 6 plays. The target's farewell reached the source's core by the crosslink, 10 ms ahead of the anchor's last packets.
A frozen source passes everything on, so the target now says no farewell if it has the last state. What is left is the anchor's own fence, which overtook one packet in 3 of 60 handovers at 100 packets a second. Voice is copied to the target, and loses none.
A test allowed that packet at first. Made strict, it failed 9 of 90 plays. A core now passes on the anchor's data for 50 ms after the fence, within its lease, and none fails.
Delaying the fence itself would also have delayed calls on board, which take other ways only then. Copying data to the target, as voice is, would double it on the feeders in every handover.

A source that thawed first dropped the uplink that it had forwarded, since sending its own copy could double a packet. The target now sends those back when it gives up.

## Restarts

| option | silence in a call to a phone, with 20 ms of downtime | needs the home | |
|---|---|---|---|
| Write the whole phone after each turn | | No | Not built. It is coded in microseconds, and 2,500 calls change it 250,000 times a second. |
| A rare checkpoint, and a new epoch | 303 to 339 ms | Yes, two entries for each UE | Built first. The mesh's handshake, the home and a new stamp come one after another. |
| **A rare checkpoint, small books each turn, and the same epoch** | Under 100 ms | No | Chosen |

The same epoch is safe only because the checkpoint is written before the counters that it covers are used. Another machine cannot know that it has the latest, so a standby edge always takes a new epoch.
The simulation checks every record's counter against those of earlier lives.

With 25,000 UEs and 2,500 calls in one process (`TestAFootprintRegistersMovesAndOutlivesARestart -ues 25000`, one run on a busy Xeon, with no NGAP and no sockets), a proxy took 15 µs for a registration
and 0.5 of a processor for the calls. An 8 s storm took 3.7 s at the source and 5.0 s at the target, calls included. The slate had 16 MB, and keeping the books was a fifth of the time. No call was silent for over 60 ms, and every bill was exact.

The books are written after the packets have left. The other order would bill packets that a kill had kept from leaving.
