# Bug 613, and bugs 660 to 663: sessions that a sweep of whole edges lost or stranded

Seeds 30,000 to 35,999 of `TestWholeEdgeSeeds` gave 7 failures, and 7 more that the checker excused as bug 613.

## 613: a UE that registered twice lost its second session

A UE is switched on under edge B, and answers B's challenge. Before it has B's key it reselects edge A, which still has its old context. A verified its initial registration, and accepted it with no word to the core.
B's attach had meanwhile ended that session at the home, so the UE was deregistered moments after it had been given a PDU session.

| option | |
|---|---|
| A asks the home whether the session is still current | B's attach may still be on its way. The home would have to log a floor for attaches too. |
| **An initial registration on a new connection is always a new attach** | The home already lets the later of two attaches win. Chosen. |

So a UE that is switched off and on gets a new address, as a phone with its own SIM does, and needs its home for that. The checker's excuse is gone. `TestAUEThatRegistersTwiceKeepsTheSecondSession`.

## The failures

| bug | seeds | what happened | now |
|---|---|---|---|
| 660 | 1 | A UE with little credit had to register again. Its handover was cancelled, and the source was restarted before the target's rejection came. The new process cancelled again, and the target had forgotten the move. | A target remembers its latest 32,768 rejections, and repeats one. It cannot simply reject a move that it does not know, since it may have committed that. `TestAUEWithLittleCreditKeepsItsSessionThoughItsSourceMissesTheRejection` |
| 661 | 1 | A UE was refused a PDU session for a minute after a top-up. Its edge had missed the core's word, and a UE with no session sends no packet that would show that. | Each refusal had the edge probe its core. That has been deleted: the heartbeat of bug 974 follows every cut that could lose a profile, and the story passes on that alone. `TestAUEThatIsRefusedASessionLearnsOfATopUpThatItsEdgeMissed` |
| 662 | 4 | Downlink was billed and sent to a tunnel that the gNB had released. Two requests for the session's resources were open, and the edge took the first answer for the second. One seed was read; the others had the same complaint. | Only the answer to the latest counts. `TestSessions` |
| | 1 | A gateway node was killed while its links lost 90%, and left 190 ms unbilled. | That is a stated limit. |

**Bug 663** came from seed 951 of `TestEdgeSeeds`: a sender was billed for four packets twice. A source had thawed after a cancel that came too late, and sent them to the gNB that the UE had left.
The sender then got a new balance, and repeated them under that, and the target took them. Two readings of one count merge, but these were two counts. A source in doubt now holds what phones send, as it holds a prepaid UE's downlink.
`TestASourceThatHasThawedCountsNoPhonesPacketThatItsTargetMayTake`.

## Excuses that were narrowed

- A bar, or a prepaid UE's failed rescue, excused every later loss of that subscriber's. Each now excuses the one session.
- A failed rescue is excused only with under 64 MiB of credit, or a balance that was set since the checkpoint.
- The lab no longer excuses any overspending for an edge's kill.

## A loaded seed that the checker is stricter on than the promise

One deal of `TestLoadedSeeds` had seed 42 leave 1.95 s of a phone unbilled. The phone was switched off, its first replica was killed, and the shard then had no quorum for 3.8 s but for one instant.
The second replica died 30 ms after the quorum was back. The promise allows for that. The checker remembers only a shard's latest pause, so the instant of quorum hid the earlier part. It was not changed.
