# A third review of level 5

A model that wrote none of it read the changes from 37a50e14, where [the second review](second-review-of-level-5.md) ends, to a96c09a6. The last section goes on to fe0cfe2c.
Its runs were Go tests in one process. None used real processes, and Spin was not run. The rest is by reading. [faults.md](faults.md) has each bug's present state.

## Counter-examples

| bug | steps | result | control |
|---|---|---|---|
| 1335 | A UE has 65 MiB of credit, and its move is announced. Its plane and edge are cut off, and it sends 4.8 MB on board. It is rescued, and sends until it is stopped. The cut heals. | 72,956,576 bytes for 68,157,440. The balance is -4,799,136. | With 63 MiB, no byte too many |
| 1336 | An emergency caller and the centre fall silent. The caller is handed over, or 65 s pass. Then its anchor is cut off. | It does not hear the centre, in both seeds of each. Bug 1334's file admits the first, but no known issue did. | With neither, it hears. |

## The model of rescues

No model has changed. The code of rescues has all five rules of `rescues.pml`, but the model lacks the code's first condition: nothing is held at 64 MiB or more.
That figure is meant to exceed what a UE spends before its home hears from the old edge, and a cut has no such bound. That is 1335. 0.6.0 has the same threshold.

Below it, 17 scripts overspent nothing. They had uplink and downlink, on board and through a gateway, an edge that was cut off or killed, sending while the cut healed, and a second rescue.
Uplink that a gateway has already billed is held as well: a UE that sent 100 packets in its edge's last 100 ms could use 204 of its 300. The manual allows that for 10 minutes.
A balance that is set during the hold, and a core that has lost a replica, were not played.

## Tests and checkers that changed

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| 591d7db9: recent word is judged after `Advance`. | Yes. It read a status as of the loop's last turn, and every real turn begins with `Advance`. | Yes, with the same limit and seeds. If the word lasts 200 ms too long, four seeds of five fail. It is stricter for the tests that demand word. |
| 1d6ca6b3: with edges, the lab starts its clock after 30 s. | Yes, it gave no report of an edge that refuses calls. | Yes, where a scenario bounds dropped calls. An unanswered call is silent from the clock's start, and the old wait had no limit while calls still came up. |
| 8cf4cbdd: the UE of bug 661 is patient from the start. | Yes, it could be switched off before the cut. | Yes. But both forms pass with the fix taken out, in the same 6 s. The likely cause is the probe of bug 974, which follows every cut. So the story no longer guards that fix. |
| 183f61c5: `TestWholeEdgeSeeds` plays 300 seeds, not 100. | Yes. If a rescue comes in one seed of 40, one deal in 13 has none in 100. | Stricter for every promise. A branch may now be three times rarer before the test notices. |
| e47bf6a2: the test of answers that an edge's own socket drops is gone. | Yes, it demanded bug 1331. | Those rounds now go unbilled, which is recorded as a cost. |
| e47bf6a2: a balance is excused only its own unproven packets. ed653e9a: no prepaid UE's lost session is excused. | Yes | Stricter |
| The election in `TestAnOutageOutlastsAnElectionAtTheHome` comes later in odd seeds. | No, it lacked the case of bug 1362. | The demand is the same. The old timing has half its seeds. |
| The tests of 822, 949, 996 and 1310 are no longer expected to fail. | | Stricter. That of 996 no longer has a UE with ample credit. |

## Promises and limits that were widened

| text | verdict |
|---|---|
| Across a restore, a request with no age counts as new (1229). | No fix. 0.6.0 ties a key to its token, but also promises 503 after a restore, and that sentence still stands. The attempt was real, so the bug may stay open, if it is listed. |
| Any shard's wrong clocks may misdate usage. | Wider, and true. It is listed as 1261. |
| A UE pays for any downlink that N3 loses without an Echo Request. | Wider, and true. The README's rows for 892 and 1161 do not say it. |
| The limit on a dead edge no longer names prepaid UEs. | Right for the session. A call with under 64 MiB still does not survive the loss of a plane, as `procedures.md` implies. |
| A rescued UE's credit is held. A draining core takes a phone that has lost its own. | Recorded costs of fixes |
| An application's text that reaches no mailbox makes no record. `root.crl` need be whole only from `require` up. | Narrower wordings, not checked against the code |

## Arguments for leaving a bug open

Only that of 375 shows that no fix is possible.

| bug | verdict | left to try |
|---|---|---|
| 480 | Does not hold. Exactness takes memory only for branches that can still be reported, and a UE that has left a cut-off core begins no more there. | Close first the branches whose edges have given a last count, and not the earliest. |
| 375 | Holds: such a shard cannot know of the move. The loss is that of a dead gateway. | A test |
| 823 | The attempt was real and measured. | Reports that name the missing datagrams, as it says |
| 397 | A choice, not a proof | A count's age from the phone, within the cores' bounds, as bug 1205's file says. |
| 1261 | "No other clock" does not hold. Usage reaches a home only once the core hears that home, and so can know its skew. | Keep the backlog until the first answer, and correct all that was logged while the clocks ran on. Only what precedes a further step or restart is beyond repair. |
| 1262 | No argument, and no test of what is left | Model attestations, and show the two cases or rule them out. |
| 377 | Three ways were weighed, and none was tried. | The third, as it says |
| 909 | Holds against overtaking at every attach. But a phone need not guess what its user will dial. | Let its user say so, and overtake only then, as for a UE. Or the bar that it names. |
| 948 | Holds, if the dead plane may have woken its grant. The promises of 0.6.0 allow this very wait, so the audit's judge demands more than they do. | Answer the waiting attach as the lease ends, and not at the phone's next try. That may still miss the test's limit. |
| 1295 | Holds for a phone of 0.6.0 with no credit, which sends nothing. Not for the bill. | Leave such a phone's emergency uplink out of its bill. For newer phones, have the home vouch for the key. |

## From there to fe0cfe2c

By then 1229 and 1335 were listed, with tests. So was the handover of 1336, under 1334, but not its minute of silence.

| change | verdict |
|---|---|
| 3e0cda53: two cases of `TestTroubleMakesNoWork` allow 1.2 times the datagrams, not 1.1. | **Rejected.** The old limit was right, since what passes it is bug 1322, and an expected failure is not as strict. With 1.1 restored, the two cases pass at 1.04 and 1.05. |
| Bug 710's test plays seed 19, not 7. | Right. It is expected to fail, and needs a seed that does. |
| Three of the mesh's tests share their steps with others. | They demand the same. |
| Bugs 1322 and 1335 stay open. | Nothing was tried for either, and 1335 is a wrong answer. |
