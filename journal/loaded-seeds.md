# What the failing loaded seeds were

Seventeen of 20,160 loaded seeds failed, and nobody had traced them.

## Five without progress: a replica that feeds the log it is chasing

Seeds 4295, 11974, 12947, 17966 and 20004. In the three that were traced step by step, one follower installed a snapshot every 7 to 13 s, for ever.
It had a batch of readings in flight, which it repeats every 600 ms until it sees it applied. A follower that is copying a snapshot applies nothing, so the leader logged every repeat.
Those alone outgrew the log that a leader keeps for a follower, 16 KiB in four of these seeds and 64 KiB in the fifth, before the copy was done. So it needed another snapshot.
Real logs are far longer, and real batches far larger.

**Fix.** With no forwarding lease the repeats slow down, doubling up to one in 19 s. They are at full pace again as soon as the replica has caught up. All five seeds then passed, with no other change.
`TestAReplicaThatCannotFollowTheLogDoesNotFillItWithRepeats` does not depend on a seed. A model that traced the seeds found it.

## Eight short bills: a gateway node dies with its acknowledgements unsent

Seeds 1976, 2843, 3612, 9081, 9189, 10614, 14082 and 16625. Each kills a gateway node, and loses 140 to 280 ms of one call where 100 are allowed.
In each, that node, its anchor or the way between them was overloaded, cut or lossy just before.

A node sends a packet out and then says so. It learns a round trip later that nobody heard, and an overloaded link makes that round trip long.

| option | what it breaks |
|---|---|
| Stop sending out once 100 ms are unconfirmed | It was tried, and lost up to 44% of frames on long links. |
| Have the anchor count a packet before the node sends it out | A kill then bills bytes that were never delivered. |

Sending out and counting are on two machines, so one comes first. These stay open, and `TestAGatewayThatIsKilledBehindASlowLinkLeavesLittleUnbilled` shows the kind.

## Four more, with a phone that is switched off

These were read from their faults and deliveries, and not followed message by message.

- 6045, 8612 and 19549 also kill a majority of a shard, among stalls and cuts. The counts seem to have been known only to those who died.
  In 6045 the receivers lived, but a receipt is billed only as far as the sender's side vouches for it, or any phone could forge one. All three stay open.
- 1710 takes 1.08 s unheard, where 1 s is allowed. It stays open.

Looking at that limit showed why a *sparse* download was one packet over. A replica stopped after three unanswered requests for a report, and makes one only when it has a packet to send.
So the first packet after a pause always went. Now it is kept until the report has come, which costs one radio round trip, and only if a report was lost. Refusing it at the phone would have lost it instead.
`TestAPacketAfterAPauseWaitsForTheReportOfTheLast` shows both halves.

## The seed with random timers

In 20136 the time for which a phone holds packets for an unknown receiver is drawn at 8.3 s. It holds 4.4 s of a call, and classifies the frames as it lets them go, all at once.
So some pass the allowance for voice and travel as data. Nothing is lost or billed wrongly. It was left as it is.

## Twenty thousand more, twice

First 11,000 ordinary seeds and 8,000 with random timers ran at commit 10671f0. Two with random timers failed: 3166 was [bug 273](bug-273-refusal-for-an-earlier-session.md), and 490 a lost Ack, which is bug 218.
Then 20,000 of each ran at f51d549, after the fixes.

| seed | what it was | kept as |
|---|---|---|
| 34873, of the earlier run, and loaded 1710 | An unheard phone took over a second. Fixed: see bug 218. | `TestAPhoneThatIsNotHeardTakesNoFurtherSecondOfACallThatFollowsADownload` |
| Timers 20136, of the earlier run | With its real timers a phone holds frames for a second, and the allowance has a second's burst. | `TestFramesThatHaveWaitedForTheirGatewayStayVoice` |
| 5644 | A liar takes a call with one half and answers with the other, and then admits it all to the home. Its sender is billed 1,080 bytes over. It still fails. | `TestALiarCannotHaveItsSenderOverspend` |
| Timers 490 | It still fails. | `TestAGatewayThatIsKilledSoonAfterALostAckLeavesLittleUnbilled` |
| 8593, 8836; timers 12075, 12110, 14425, 17897 | Two halves of a liar are served. The checker's allowance for that had just been narrowed too far: see bug 216. | `TestAPhoneWithTwoRadiosIsServedByOneCore` |

Five other seeds with random timers caught a mistake in one of the fixes, which none of CI's 60 did.

Of loaded seeds 1 to 12,500 at b1d2345, ten fail. Eight kill a gateway node, as above, and were read from their faults alone.
In 5610 the control loop of the phone's first replica stalls, so that it logs no draft. A second later the whole shard dies, and then the phone is switched off. The bill is two frames short of the two seconds allowed.
In 5631 a follower installs a snapshot at 24 s and another at 40 s, and the checker stops waiting just before. With a longer wait it passes, and nothing is lost. Why each copy takes 15 s was not traced. Neither has a script.

## Traced since

5610 was [bug 311](bug-311-drafts-rest-on-one-replica.md), 5631 [bug 312](bug-312-a-snapshot-in-tiny-pieces.md), and 490 with random timers is mended under bug 218.
At c62fd19, 4,600 ordinary seeds, 810 loaded ones and 1,250 with random timers then ran. Two failed: 2649 was [bug 344](bug-344-unheard-from-the-moment-of-arrival.md), and loaded 491 [bug 345](bug-345-a-long-turn-repeats-for-ever.md).
