# Starved edges and their bills, after the rule of doubt

`bench/thief.py --share 0.5 --pause 50-1300` paused each member of every edge, which makes over a hundred takeovers in a run. The scenarios were scaled to 1,500 and 2,000 UEs, on four processors of a crowded machine, and their bounds on time were left out. Nearly all calls dropped. Each row is one run, in the order in which they were played, and the code changed between them.

| scenario, seed | billed, not delivered | delivered, not billed | other promises |
|---|---|---|---|
| `standard-staging`, 41001 and 41002 | 0 | 0 | Held |
| `edge-deaths`, 41001 | 0 | 452 kB | Held, but 1,970 sessions were lost |
| `standard-staging`, 41003 | 0 | 2,200 bytes: bug 4106, since fixed | Held |
| `edge-deaths`, 41002 | 0 | 263 kB | `single_owner` 7 and `stale_rejected` 10: bug 4110, since fixed. `atomic_handover` 75. |
| `edge-deaths`, 41003 | 0 | 0 | Held |
| `standard-staging`, 41004, on three processors beside other runs | 0 | 21 kB | `revocation` 5 and `atomic_handover` 1 |
| `edge-deaths`, 41004, likewise | 0 | 197 kB | `revocation` 5 |

Four more runs moved 800 UEs four times, half of them conditionally, with 320 calls. None billed too much or broke a fence. Two had exact bills. One with pauses of 200 to 400 ms lacked five frames, and one that paused nodes and gNBs too lacked 27. Four runs of 115 UEs beside twelve busy loops had exact bills, and missed deadlines. A fifth found [a crash](bug-4108-an-idle-ue-crashed-its-edge.md).

**What was traced.** In `edge-deaths` 41001 the scenario killed the only member that had the records, since the pauses leave an edge with no mirror for much of the time. The edge began afresh, which fits the unbilled last half second of a dead edge. In 41002 two edges began afresh too. Its 75 UEs were idle, and the one that was read was never served again after its edge had begun afresh.

**What was not.** The last two runs, and the 32 frames. Their lab was up to 100 ms late, and one session of `standard-staging` was lost in a handover. The `revocation` that was read is of bars that took 5 to 13 s, as in bug 89. Bug 4112 spoilt the tape of answers in the runs from `edge-deaths` 41002 on, which could explain their short bills. So could takeovers' last pieces, or Echo Requests that a paused process's socket dropped. So no run billed a byte too many, but starved edges still leave some unbilled, and bug 2524 stays open. Five seeds of each were not played on the final code.

## After 4401

A model developer of bills played three more under the same thief, on 16 quiet processors, with 1,700 and 2,000 UEs. The lab kept its time, and the thief stopped as the scenario ended. `edge-deaths` was cut to its first two storms.

| scenario, seed | billed, not delivered | delivered, not billed | other promises |
|---|---|---|---|
| `standard-staging`, 44002 | 0 | 0 | Held |
| `edge-deaths`, 44003 | 0 | 340 kB | `atomic_handover` 19 |
| `edge-deaths` with pauses in place of its deaths and its cut, 44004: 52 takeovers | 0 | 0 | Held |

In 44003 the scenario killed a member that was alone at that moment, since the pauses had left its mirror copying. The edge began afresh. The two short bills that were read lack 12 and 22 frames, and their UEs were at that edge. That is the limit of an edge with no mirror, for which the lab allows nothing, since its scenario kills only one member. The lost session that was read had committed there in the last 30 ms. Its first copy had presumably not left, as [3187](bug-3187-a-target-lost-just-after-its-commit.md) allows.

So the promises that broke in these runs and the earlier ones have three causes: a death of the only member that has the records, deadlines that a starved edge misses (89), and the since fixed 4106, 4110 and [4401](bug-4401-lanes-wrote-off-proven-rounds.md). The 21 and 197 kB of seed 41004 left no trace, and 4401 only fits them. What a lone member has counted in its last half second is in no other machine, so no successor has evidence of it.
