# Verdicts of the release

A model that wrote none of the product ran the outside cases, the seeds and the audit, and read the commits that nobody had read. Every verdict here is model-labelled. It had five processors of a shared machine, and the idle time of others for the seeds. No verdict is of the release's last commit: each names its own.

## The outside cases

These are the scripts that first showed each bug, on real processes. The 304 that are no scenario ran once on 0db2a7e5, up to fourteen at a time. Each is meant to have four processors to itself. 293 were right, 5 were wrong and 6 did not set up.

| case | first try | alone | verdict |
|---|---|---|---|
| 178, `attach-flood` | Wrong: 2 calls of 20 dropped | Wrong: 3 | **The product is wrong (2914).** Five more runs, to trace it, dropped none: two on 0db2a7e5 and three on 446d4031. 0.7.0 dropped all 20 in two runs of three. So it is old, and earlier checks passed it by luck. |
| 192 | Wrong: the bar was answered 503 for 21 s | Not run again | A [limit](bug-192-pledge-holds-the-third-out.md). The case stalls the home's log, so the bar is not committed. |
| 393 | Wrong: bars took up to 8.2 s, and the lab was 510 ms late | Right | Too busy |
| 417 | Not set up: 20,646 of 1,212,273 records were not billed when the lab ended, after outages of 235 s | Right: all 1,571,201 were billed | Too busy. The first run's files were not kept, so it is not shown that those records were only late. |
| 101 | Not set up | Right | Too busy |
| 107, 108 | Not set up, as in 0.7.0: a stream to a silent phone stops at 1 MB | Right, in a copy whose plan has `--unanswered 4GB` | Outdated |
| 865, 902 | Not set up | | Outdated: see below |
| 870, 922 | Wrong | | Outdated: see below |

Ten scenarios then ran alone, on the same commit. Nine were right. 1830 is still wrong, as its row says: 11 calls of 2,100 dropped, at 305 ms, on five processors where it asks for seven.

Of the cases that can pass by luck, both of 911 and `target-restarted-then-killed` were right three times. Both of 132, and 924, were right twice, and the short one of 162 once. None of those was ever wrong.

| case | what has changed | a copy that asks for the new promise | the project's test, as read |
|---|---|---|---|
| 865 | A PUT that replaces a balance needs a key. | Sends one. Right. | `TestAGivenBalanceHasOneMeaning` has both of the case's balances, and six more. It is below the API and the import. |
| 870 | The handset joins segments, and the home does not. | None. The phone had all 13 segments as they were sent, in order. | `TestSegmentsArriveAsTheyWereSent` compares every byte, under repeats and a shared reference. It demands whole texts only if references differ, since the core no longer joins any. |
| 902 | An association outlives a restart, and the case waits for a second NG Setup. | Does not wait. Right, after a kill and after a stop. | `TestAnEdgeAndItsUEsComeToAgree` restarts at 40 steps of that handover, and allows 1 s where the case allows 45. |
| 922 | The data session stands beside the emergency one, and carries the download. | Releases the data session in the emergency. Right: no byte came. | `TestAnEmergencySessionCarriesNoOtherDownlink` does the same, and again after a handover and in idle. |

## Models

`spec/run` made 537 searches on 7fa5396f, and each ended as expected.

## Seeds

| test | new seeds on 446d4031 | on 6b9af837 | failed |
|---|---|---|---|
| `TestSeeds` | 2,750 | 17,250 | 1 |
| `TestProceduresThatCrossTheFaultsOfPairs` | 2,750 | 17,250 | 5 |
| `TestProceduresThatCrossTakeovers` | 300 | 1,700 | 2 |
| `TestWholeEdgeSeeds` | 750 | 3,250 | 0 |
| `TestGNBSeeds` | 300 | 1,700 | 4 |
| `TestConditionalSeeds` | 300 | 1,700 | 1 |
| `TestEdgeSeeds` | 300 | 2,000 | 29 of the first, and 1 |

The two tests of takeovers number their seeds from 0, and the others began at 200,000. The seeds that failed were played again after their fixes. The whole ranges were not.

The rig of the two tests of takeovers fails on any NAS COUNT that is used twice, and on any packet that a UE hears twice. Neither happened.

| seeds | what they showed |
|---|---|
| One in ten of `TestEdgeSeeds`, on 446d4031 | **The product was wrong (2913),** since abd47791. A successor forgot that a UE was due at its standby edge, and sealed that copy. The simulated edge has nothing to seal with, so it crashed. |
| 5878, 12044, 12940 and 15372 of the pairs, and 1693 and 1934 of the takeovers | **The product was wrong (2915):** one packet was billed twice. In 5878 a gNB cancelled a handover that its UE then made. The source thawed, and sent a packet. The target's successor read Handover Notify before the cancel, and sent it too. All six pass since 77284803, which brought 3020. Only that one was traced. |
| 17024 of the pairs | **The product was wrong (2733):** a successor took one packet off the bill twice. It is fixed. |
| 216923 of `TestSeeds` | 120 bytes of uplink were unbilled beyond the allowance. Both gateway nodes died within 240 ms, and one was losing 60% of its packets. That fits a [limit](../docs/reference/limits.md#billing), and was not traced further. |
| 4 and 208532 of `TestEdgeSeeds`, and 219337 of `TestConditionalSeeds` | The checker was wrong. A target awaits the UE of a lost source for 30 s, and keeps its spare, and the checker wanted rest within 20. It now waits for spares alone, after an edge's loss. Seed 4 came with the fix of 2912, which dealt the seeds anew. |
| 207087, 211085, 212085 and 214021 of `TestGNBSeeds` | The checker was wrong (2916). One packet was written off because its gNB had given its association up, which is a stated limit. The checker allowed that only if the edge had been told of the end, and not if it learned of it from the next NG Setup. |

## The audit

`edges` and `edge_cores` ran on 446d4031, with 1,100 phones. **They do not pass on five new seeds:** five runs of ten did at the first try.

| seed | `edges` | `edge_cores` |
|---|---|---|
| 8101 | Passed | Passed |
| 8102 | Passed | Failed, beside case 178. A takeover that no fault had caused took 196 ms, and eight streams were silent for about 319. Alone, it passed. |
| 8103 | Failed, beside case 178, with its processors full for 31 s. 13 phones were underbilled, and one overdrew by 252 bytes, as in 2524. Alone, it passed. | Failed, with processors to spare: two UEs, below |
| 8104 | Failed, with processors to spare: one UE, below | Could not judge: its recorder stalled for 118 ms, as 14 streams were silent for up to 362. The other rules held. |
| 8105 | Passed | Passed |

To run case 178 beside them was a mistake. No run billed a byte that was not delivered. The three UEs were read in the records, and not reproduced:

- **A prepaid UE was refused its last 4,431 bytes.** It had twice talked to another phone in vain, and then registered anew. That fits 999.
- **"All its downlink has been lost for 46 s" is not so.** That idle UE was sent two packets in that time, and lost both, each shortly before an idle move. It read texts in between. The judge joins losses that have no delivery between them. Why the two were lost is not traced.
- **An idle UE had no downlink for 17 s after its edge lost its memory (2917),** until it sent. It had moved to another edge just as its own came back. By the code, a UE that has been heard once is not paged again for 16 s, though it may not have been told to register.

14 other schedules ran once on f6874468, with seed 8201, on two to four processors each.

| schedules | verdict |
|---|---|
| `blinks`, `crashes`, `cuts`, `fades`, `gateways`, `homes`, `links`, `planes`, `radios`, `sites`, `texts`, `windows` | Passed |
| `blackouts` | Could not judge one attach of 12 s, with its processors full for 5 s. The other rules held. |
| `upgrade` | **Failed** two rules, with its processors full for 42 s. The script demanded level 5 of a `finalise` that had reached 6 (2918). That is mended, and the schedule was not run again. And two subscribers ended one version above their last acknowledged change, which followed the `finalise` (2919). That is not traced. |

## Other people's gNBs

OpenAirInterface's case ran six times on 446d4031, with its logs kept. All six were set up, so the cause of two earlier failures to set up is **not found**. Each run delivered and billed all 61,000 bytes. Five were right, with gaps of 137 to 202 ms. One had a gap of 416 ms, while a compiler shared its processors.

The other runs that were asked for had been made, once each and on earlier commits, and were not repeated: [ten takeovers and a restart](addresses-that-move.md#what-was-run) under UERANSIM and OpenAirInterface, and [a call between two UERANSIM phones and both sessions through a handover](a-call-line-by-line.md).

## Second readings

| commit | verdict |
|---|---|
| 7877671f | Stands. A refusal between two gNBs reaches no edge, and the first had taken the packet. The bill is still held to the byte. |
| 52e542a1 (2544) | **Left a case.** If a source stalled after an ordinary command, and the target's word was lost, the pause ended before N2 was read. In the rig a frame left at 250 ms, and the target had gone on at 100. With the target's word it was right, also when starved. It was folded into [2546](a-slow-edge-and-the-last-packets.md). |
| e047d7a1 | Stands. A successor does not have the mark, and goes by the phone as before. |
| 57dd6c79 | Stands. A kept frame has not been billed. A call that also has data kept waits its turn, at 10 µs a packet. |
| 7e201f7d | Stands. The rig still finds a stale record, and the shared part must now be equal, where a prefix did. |
| 0db2a7e5 | Stands. A successor has no `grantVersion`, but it is searching, and so takes nothing early. |
| 120523e4 | Right, with no test. 0559a701 replaced it, with one. |
| 7bdd06c8 | Only formats. |
| 31f1af2d (2700) | **Left a case (2910).** A phone renounces its core for a shard whose log stands still. The home hears nothing, and recalls the session from the core that it has left. The old SIM sent on, in six seeds of six. |
| Early profiles (192) | **Left a case (2912).** The same, and the home then withdraws the grant, since its move has passed. A bar went only to the owner and the open grants. To act early on the withdrawal would have dropped a call that nobody had barred, so the home now tells every shard that has yet to confirm one. |
| 0563102a, 6cb7ab16 (2683, 2507) | Stand. By the code two narrow cases are left, and each leaves a UE unserved until it leaves: the old owner surrenders before the home hears of the waking; or, within one shard, the next spare is logged before the waking is. |
| 8854b477 | Stands. A text that waits for a served phone still fails a run that has processors. A request that failed still breaks `ChangesLast`. |
| abd47791 (2720) | The seal stands: a keeper can forge a first message, but the holder then challenges the SIM. The reading missed 2913, which the seeds found. |
| b62d1983 | No promise is weaker. |
| 8afde853, 46ce46cb | Stand. A stray is still billed once or not at all. Its first taking by the target is no longer judged, but a UE that hears it twice is. |
| 67c3968c (2733) | Stands. |
| 878626ab | Stands. A connection that is spared is found by the next sweep. |
| 2ee102b1 | Stands. A frame that the UE has heard, and that its gNB forwards all the same, goes unbilled if it comes back late. |

## After the last change of code

These ran side by side, once each, on a18cd508. The scenarios had twelve processors.

| what | verdict |
|---|---|
| `edge-deaths`, seeds 14311 and 14315 to 14318 | **Four pass.** 14316 had a silence of 253 ms, where 250 are allowed. None dropped a call or broke a promise. |
| `standard-staging`, seed 14314 | Passed |
| `quick-storm`, seed 14313 | **Failed** only its p99.9, with 59 ms. It took 2.3 s, and dropped no call. |
| `conditional-storm`, seed 14312 | **Failed** only its p99.9, with 81 ms |
| The audit's `upgrade`, seed 14320 | Passed |
| Its `edges` and `edge_cores`, seeds 14101 and 14102, on 9eca890c | All four passed. |
| UERANSIM through three restarts of its edge and a page, and PacketRusher's twenty handovers | Right |
| OpenAirInterface's three handovers, beside those two guests on five processors | **One run of three was right.** One had a gap of 1,825 ms, and lost a packet that was billed. In one the UE was not paged. Neither is traced, and their logs are lost. |
| The same on four to six processors of its own | Nine runs of nine were right, with gaps of 137 to 163 ms. |

Neither all the outside cases, nor the 20,000 seeds, nor the audit's other schedules were run again.

## Not run

- Case 88, `ring-node-dies`, which needs 16 processors; any control; and the cases of PacketRusher and of 1821.
- Any outside case after 0db2a7e5, but for 178.
- `edges`, `edge_cores` and the long ranges of seeds after the commits that are named above.
- 20,000 seeds of each test. Only two had that many.
- 16 schedules of the audit: `growth`, `shrinkage`, `elders`, `backups`, `clocks`, `restarts`, `backlog`, `hiccups`, `strands`, `uneven`, `stalls`, `leaders`, `loners`, `desks`, `overload`, `calm`.
