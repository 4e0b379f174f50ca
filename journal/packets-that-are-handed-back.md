# Packets that a gNB hands back

**The problem.** A forwarded packet stayed billed from the source's first send, and the target kept its way open by four mechanisms: a list of what it had sent on each forwarding tunnel, a resend for each Error Indication, a wait before ending a PDU session, and another before releasing an inactive UE. Model testers found four faults in those ([4001](bug-4001-forwarded-packets-reached-a-stranger.md), 4004, 4021 and [4006](bug-4006-a-forwarded-buffer-held-up-handovers.md)), and the limits excused three more ways to lose such a packet.

| option | verdict |
|---|---|
| Keep the target's list in the records | It mends 4004 alone, and a turn that is saved and not sent still loses a billed packet. |
| Use only the ordinary tunnel, and leave the bill | It ends 4001 and 4021, and the same turn is still lost. |
| Drop and write off every packet that comes back | Simplest. But a call would lose a frame in most conditional handovers, and one in a pause of speech would drop. |
| Refuse all forwarding | A gNB's buffer would be lost, and it is billed. |
| Refund a lost packet from the UE's next bytes | A count never falls, and there may be no next bytes. |
| **Write it off at the source, and count it anew where it is sent** | Chosen. It then has a label, a round and a wallet like any other packet, so nothing of its own is needed at the target. |

All but the last were only reasoned. `spec/handbacks.pml` is the model. The packet waits and travels as a record's body does, so it follows a UE through a second handover and pages an idle one. It has no number, so a source that passes it on keeps no copy.

**What stays billed.** A packet that the gNB had answered for has been reported, and cannot come off. It is sent as it comes, on the ordinary tunnel, by a channel that outlasts a restart of either edge. It is lost and billed if the handover fails, a bar comes first, or a mirror takes over before the turn that has it has left. So are packets that PDCP has numbered, which must keep their tunnel, and all forwarded packets below level 7.

**Cost.**

- A late packet can follow newer ones, where the target gNB used to put it first for up to its own timer.
- An unbilled one that comes after the UE's credit has gone is dropped, and its bytes stay in the balance.
- An unbilled one that waits at the target for its UE is lost in a takeover there.
- Each packet of downlink writes one more word of its connection, and each that comes back unproven costs its source a checkpoint.
- Level 7 has a new kind of body between edges, a second channel and two kinds of record.

## A cancel that the target reads first

An earlier patch had shown a packet that was billed and never heard, when a cancel followed the last state and the UE went on to the target all the same. A sweep of the cancel's moment repeats it, on this code too. The target refuses the UE, the source serves it again, and the *old gNB takes the packet*, having said by its cancel that it has the UE. That is the radio's loss, and no doubt of an edge's. `TestAPacketIsBilledOnceThoughTheTargetReadsACancelFirst` demands that one of the two gNBs has taken whatever is billed.

## A sender that the target has forgotten (4106)

A starved run of `standard-staging` found a fault of the first version: one phone's uplink was 2,200 bytes short. Its partner's source was paused, the target went on without the last state, and so forgot its senders. It then delivered 25 frames that had come back, and could count them only for their receiver. It now drops those. `TestAPhonesPacketThatComesBackIsDeliveredOnlyIfItsSenderCanBeBilled` shows it.

## A buffer that is lost stays billed (4105, narrowed)

`TestAForwardedBufferThatATakeoverLosesIsNotBilled` shows it, and is expected to fail. These ways out were first reasoned, and none was built:

| option | why not |
|---|---|
| Have the successor send the unsent turn again | It cannot know whether the first piece has left, so the UE would hear that twice. |
| Take the bytes off the count, as for any unsent packet | The home has the higher reading, and a core never lowers a spend. |
| Leave as many later bytes uncounted | It needs a debt in the session's state, at every edge and in the path of each packet, and there may be no later bytes. |

A model developer of bills then saw that the second is the third, with no new state. The home keeps the higher reading, so a count that has fallen makes as many later bytes free. Such a packet now has a label, and a mirror that does not know it to have left takes it off the count. Unlike other labelled packets it never expires, and a restart in place still sends it. `TestAUEHasAsManyBytesFreeAsATakeoverHasLostOfItsBuffer` shows that. A sender that repeats the lost packets, as TCP does, makes the bill right.

**Cost.** A buffer leaves in pieces of 32, and the mirror is sent 12 bytes for each packet. The piece in doubt is free too. A prepaid UE's balance is right, but its session cannot spend those bytes, since its core keeps the higher spend.

**Left.** A UE that is sent less than that afterwards, under the same rating, pays for the difference. The home may have exported the record by then, and a record has no negative volume. A resend cannot help: a mirror does not know whether the first piece has left, so the UE would either hear it twice or pay for nothing. So only a credit note in the ledger could end this. What the source drops beyond 64 MiB is unchanged.

## A buffer that was still crossing (4109)

A model tester of this change found that it had deleted too much. The two waits had also guarded the packets that stay billed. Across 10 Mbit/s, 20 prepaid UEs paid for 10 MB that came after their sessions had ended, and an inactive UE was released ahead of its buffer. The target also dropped a buffer whose UE had gone on to another edge, or that outlasted its restart, and numbered packets after an Xn handover.

Both waits are back, and need no state but the forwarding tunnels whose end markers have yet to come, which are in the connection's record. The marker follows the buffer in its channel. A target remembers a handover, and passes on for a UE that has left, while its source's buffers are still arriving. A numbered packet whose tunnel is gone takes the ordinary one. `TestABufferThatIsStillCrossingReachesItsUE` shows the four.
