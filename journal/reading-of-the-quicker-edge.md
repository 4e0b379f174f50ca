# A second reading of the quicker edge

A model reader read the commits from 03e802e8 to 42cf97ad, and had written none of them. It looked for schedules that break a promise, judged the tests that now accept more, and judged the claims that no core can do better.

## Finds

| find | state |
|---|---|
| A delivered SMS was still reported as `expired` (4199). Its edge was cut off with the RP-ACK, and the UE was rescued in the seconds between the end of the validity and the home's question. The rescuer then answered that the UE had had nothing. | Fixed in fe383518. The reader's case now gives `unconfirmed`. |
| A pair now does without its mirror in more storms (4340, 4342). That widens a limit for the sake of speed. | Open at 42cf97ad. That commit states the limit and weakens the promise about calls, which is no fix. |

The second was played in the pair's toy, as in a storm, with stalls of 10 to 40 ms. The active member's machine died at ten different times. The earlier rule was put back into the new code for the comparison.

| time lost by the active member, and by the mirror | takeovers under the earlier rule | now |
|---|---|---|
| None, and 25% | 7 of 10 | 0 of 10 |
| 25%, and 25% | 7 of 10 | 0 of 10 |
| 40%, and 25% | 7 of 10 | 0 of 10 |

With no takeover the mirror waits 15 s and begins afresh, so every call drops. The earlier rule shunned only a mirror that lost 45% of its time, and far more than its partner. Release 0.8.0 shuns none. Bug 4265 is this limit. It was then decided to keep the earlier threshold unless the edge sheds packets, and the reader did not see that change, c93d55be. The promise was then restored, and what is left is listed under 4265.

## Tried, with no find

- Ten events while a handover waits to begin: a cancel, a release, a lost tunnel, a reset, an update, a new call, a restart of either edge, and the UE's showing itself at either edge.
- The simulation's whole-edge and conditional seeds, with every handover between edges made to wait 40 ms.
- A restart of either edge while an idle move waits for a slow home (3260).
- A prepaid UE that spends after its snapshot, and is rescued from the copy of a target that was still committing (3187). It used exactly its balance.
- The stories in which the front sorts while lanes carry, and those of shedding, under the race detector.

By reading alone, no change of a message or a record lacks its gate. The new flag of 4105 is only for packets that level 7 hands back. The new bits of 3144 lie beyond what 0.8.0 reads.

## Tests that accept more

| change | verdict |
|---|---|
| 4340 turns round the case in which a storm keeps a mirror that loses 25% | It describes the wider limit above. It had no commit of its own. |
| 4380, the lab's gap with pauses | The reason is true. A drop is still judged between two frames that really came. |
| Each host's share of the silences that are examined | Sound. Drops that a host leaves out still count against a void run. |
| 4400 drops what has waited through a stall of 600 ms | Stricter about old packets. It loses more data, and records that cost. |
| 3144 accepts 40 ms where the successor has the socket | The reason is given truly. The bound was 80 ms before. |
| The expected failures of 4105 and 4196 play other cases | As strict. Each old case is either fixed or played more really. |
| 4401 writes off up to ten rounds between two losses | No more than lanes had written off by mistake. |
| `BenchmarkCalls` counts the frames that were spoken | As strict for steady calls. A late edge may have three frames each way on their way. |
| A turn lasts 2 ms near a handover, with 200 calls | It is the change itself, and the lab's bounds on the gap stand. |
| The lab gives an edge twelve threads, and not nine | No check changes. Runs before and after it differ in that too. |

## What no core can fix

| claim | verdict |
|---|---|
| 3144: no core is exact about the round in which its edge dies | Agreed. But to bill that round is a choice, against the rule for doubts. It stays open. |
| 4113: a datagram that N3 repeats is heard twice | Agreed for one on its way to an unmodified gNB. Not for a forwarded one: an edge that counted what it had sent could pass on just as many. That is dear, and not impossible. |
| 4199: a rescued UE gets an SMS twice | Not agreed. A home that sent none again, and said `unconfirmed`, would keep the promise. It stays open. |
| 4105: a lost buffer stays billed | Not agreed. The argument itself names a credit note. It stays open. |
| 4257: segments that come apart are garbled | Not agreed. The argument itself names one coding for all. It stays open. |
| 2524: what only a dead member had counted is unbilled | Agreed that no successor can know it. How often a member is alone is the pair's choice. |

## Not read

- The scripts in `bench/` and CI's script were only skimmed, and the manual and the journal were read only where a claim needed them.
- No model in `spec/` was run, and no real process. So no release was upgraded, and the host's crew was read but not raced.
- The mesh's pacing (4341, 4343), the trials of a gNB's limit on Echo (4402) and the budget's estimate (4301) were read, and not tested.
- Any commit after 42cf97ad.
