# Tests of the changes after 1a09c4aa

A model that wrote none of the product tried to break those changes, on real processes. Every verdict here is model-labelled. All runs are of 6136abc9 unless they name another commit, on two to six processors of a shared machine.

## A takeover drops calls that pause (3450)

Between spurts a codec sends one small frame in 160 ms. If one is lost the call hears nothing for 320 ms, and the lab counts that as a drop. No shipped scenario has both `talk` and an edge's fault.

It first showed in a scenario of 4,000 phones, with plain, conditional, IMS and native groups, four storms and seven faults of edges. One IMS call of 435 calls dropped, at 307 ms, as its source lost its active member. Its last frame had come 155 ms before that. Every promise held, and every bill was exact. This shows it by itself:

```yaml
seed: 3450
federation: {ground: 1, planes: 2}
links: {retune: 20ms}
phones:
  - {name: spurts, access: nr, count: 400, at: plane-1, calls: 100%, talk: 48%}
  - {name: steady, access: nr, count: 60, at: plane-1, calls: 100%}
run_for: 34s
events:
  - {at: 3s, move: {from: plane-1, to: plane-2, window: 4s}}
  - {when: {moved: 30%}, for: 2s, lose_edge: {core: plane-1}}
  - {at: 11s, move: {from: plane-2, to: plane-1, window: 4s}}
  - {when: {moved: 30%}, for: 2s, lose_edge: {core: plane-2}}
  - {at: 19s, move: {from: plane-1, to: plane-2, window: 4s}}
  - {when: {moved: 30%}, for: 2s, lose_edge: {core: plane-1}}
  - {at: 27s, move: {from: plane-2, to: plane-1, window: 4s}}
  - {when: {moved: 30%}, for: 2s, lose_edge: {core: plane-2}}
expect:
  calls.dropped: {max: 0}
```

| commit | seeds | processors | calls dropped, of 460 |
|---|---|---|---|
| 6136abc9 | 3451 twice, 3455, 3456 | 2 | 8, 14, 2, 13 |
| 6136abc9 | 3451 | 6 | 2 |
| 1a09c4aa | 3451 twice, 3455 to 3458 | 2 | 0, 1, 9, 5, 2, 8 |
| f203a610, ced37310, 1c5162df, 58287386, 10727745, 5b53dc01 | 3451 | 2 | 2, 3, 14, 0, 5, 1 |

In the first run all eight were calls that pause, and the steady calls' longest silence was 140 ms. Five takeovers of the same calls with no storm, on six processors, lost no frame.

**A wrong guess.** The first run of 1a09c4aa passed, so we took it for a regression, and tried the six commits between. It is older than all of them.

**Which step loses the frames is not traced.** One candidate: a successor that takes 40 ms over its records, or has 1,000 calls, drops what has waited 20 ms, and a pausing call has no fresh frame behind that one. In the lab both members have the N3 socket. Between two machines the uplink of the takeover itself is lost too, and that was not tried with such calls.

## Bills while a gNB is silent

Two pairs had five UEs in each case, two of them prepaid, with 50 packets a second each way. One gNB stalled or lost N3 for 2.5 s, and something else struck meanwhile. Each bill was compared with what had reached a gNB.

| the gNB | what struck | cases | downlink billed, less delivered |
|---|---|---|---|
| Was well | A kill | 1 | 0 |
| Stalled | Nothing; a kill, pause or stop of the active member; two kills in a row; a kill of both | 8 | 0 |
| Heard no N3 | Those, a restart, an N2 or Xn handover, a release, or a kill beside one of those | 19 | 0 or -1 packet, within the limit of 40 ms |
| Was not heard on N3 | Nothing, or a kill | 2 | -32 and -33 packets |

Every uplink bill and balance was exact, no credit stayed held, and no packet came twice. In the cuts a call at the other gNB was silent for at most 110 ms. Nine more cases on a18cd508, with stalls, cuts towards the gNB and handovers, gave 0 or -1 packet.

**The last row is beyond the manual (3451).** It is the 650 ms until the edge gives the path up. [The limits](../docs/reference/limits.md#billing) allow that only after 10 s of such a cut, or beside some other event. A lost answer cannot be told from a lost request, so it is probably that table which is wrong.

## An upgrade from 0.7.0 under standard UEs' calls

The audit's `upgrade` has no edges. So eight UEs called, downloaded and changed core while nine nodes were replaced in turn.

| edges | also | longest silence | bills and balances |
|---|---|---|---|
| New, from the start; two runs | Edges killed and restarted at each stage, then the gateway, then `finalise` | 100 ms, but for the restart of the only gateway | Exact |
| Of 0.7.0, throughout | | 130 ms | Exact |

Both runs with new edges had about 6 kB held after deregistration. The second waited, and it was free after 16 s. The replacement of an old edge was not played.

## The rest

| run | verdict |
|---|---|
| The outside check, seed 3452, 300 s, with its restore | Passed, with 41 faults. Each of its 73 rules flags a damaged record. |
| The audit: `upgrade`, `edges`, `shrinkage` and `elders`, with seeds 3451, 3454, 3459 and 3460 | Each passed at its first try. |
| The earlier cases 861 to 864, 866 to 869, 880, 881, 885 to 888, 891 to 912, 921 to 930, 936, 937, 1800 to 1828, 1840 and 1841 | 62 of 64 were right. 902 did not set up and 922 was wrong, as before: [both are outdated](verdicts-of-the-release.md#the-outside-cases). |
| OpenAirInterface: three handovers, a page and the bill; and the end of a call | Right, with gaps of 149 to 160 ms |
| UERANSIM through three restarts; PacketRusher through 20 handovers | Right |
| Eight UEs with 41 to 140 handovers each, around the counts at which a target realigns NAS, with 54 cancels and 13 takeovers; then a page | Right. The longest silence was 160 ms, and bills were exact. |
| 40 calls that move while one or two edges, two or three replicas, or a home's leader lose 50 to 70% of their time | All moved, none dropped, and bills were exact. The longest silence was 280 ms, with a whole plane slow. |
| 51 UEs behind three pairs, with 1,171 handovers, cancels, lost radio links and 16 faults, seed 3453 | Bills were exact, and no rule of calls or sessions was broken. One rule flagged: 2,600 bytes were still held for a UE that had sent to another phone and deregistered. That fits 999, and was not traced. |

**A false alarm.** Some UEs of the handover script could never be handed over again, with 0.7.0 too. The script could have a gNB send Handover Required as its UE arrived, before Handover Notify. The gNBs got Error Indications, and the test gNB has no timer to end its preparation. Three guards against that race were too weak. With the fourth, no UE stuck and no Error Indication came, in 762 Handover Commands. The messages themselves were not captured.

## Not tried

An edge at its capacity, so the new shedding was hardly reached; a takeover of 25,000 UEs, and 3426; an overflow of either N3 queue; a third party's UE beyond 20 handovers, or under a probe.
