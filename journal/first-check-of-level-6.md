# A first check of level 6

The outside cases are the scripts that first showed each bug, on real processes. A model that wrote none of the code ran those of bugs up to 938, and of 1800 to 1802 and 1841. It found no regression.

## The first tries

308 of the 309 cases ran on 7ba02f0f, up to eleven at a time on five processors. Each is meant to have four to itself. 289 were right, 9 were wrong and 10 did not set up. The three that wait for over ten minutes, of bugs 161, 162 and 165, were right.

| case | first try | again, one at a time | 0.7.0 |
|---|---|---|---|
| 192 | Wrong: a known issue | Not run again | Known to be wrong |
| 865, 870, 922 | Not set up, wrong, wrong: [their promises have changed](#cases-that-are-outdated) | | |
| 107, 108 | Not set up: their streams to a silent phone stop at 1 MB | Right, with `--unanswered 4GB` in the plan | Known not to set up |
| 924, 925, 926 | Wrong: every call was silent, for 2 to 3 s at the most | Right | Right |
| 928 | Not set up: hardly a call was carried | Right | Right |
| 126 | Wrong: a gap of 55 ms against 40, while the phones lagged by 45 ms | Right | Right |
| 101, 200, 207 | Not set up: packets were lost or late before the trigger | Right | Right |
| 190 (`import-never-resumes`), 394 | Wrong, with no output, in the minute in which the machine's disk was full | Right | Right |
| 393, 413 | Not set up, in that minute too | Right | Right |
| 181 | Not set up: it was started outside a Git checkout | Right | Right |

925's second try, and the runs of 181, 190, 207, 394 and 413 on 0.7.0, had a few other cases beside them.

Ten tries were stopped before a verdict, to free the machine, and begun again. After the disk had filled, the cases of 99, 100, 407 and 417 had their disks in memory, which is an easier test.

## After later fixes

94 cases ran again on f670db3a, ten at a time: those of 132, of 861 to 938, of 1800 to 1802 and 1841, and one each of 100 and 162. 88 were right. The others were the three that are outdated, and 924 to 926 once more.

Those had now failed together twice, so the second socket of level 6 was suspected, and then a stalled disk. The cases of 924 to 938 were run ten at a time on each binary, beside a probe whose longest `fsync` took 90 ms.

| case | 0.7.0, crowded | f670db3a, crowded | f670db3a, alone |
|---|---|---|---|
| 924 | Not set up | Not set up | Right |
| 925 | Wrong: 1.7 s of silence | Wrong: 6.6 s | Right: 0.1 s |
| 926 | Wrong: 1.6 s | Wrong: 1.6 s | Right: 0.03 s |
| 928 | Right: 17 calls | Wrong: 20 calls | Right: 15 calls |

So 0.7.0 fails there too, and the disk is not the cause. The likely one is that the neighbours take all five processors: the rig's own delay line stalled up to 30 times. One pair of runs does not say whether level 6 does worse when it is starved, as 925 and 928 suggest.

The cases that can pass by luck were right three times of three, across the two commits: both of 132, both of 911, `target-restarted-then-killed` and the short one of 162. 924 was right in the three runs in which it had processors.

## Cases that are outdated

Each was also run as a copy that asks for the new promise, and was right on 7ba02f0f. Nobody else has read those copies.

| case | what has changed | the copy | the project's tests |
|---|---|---|---|
| 865 | A PUT that replaces a balance needs a key. | Sends one | `TestAGivenBalanceHasOneMeaning`, `TestARepeatedPUTWithReplaceKeepsALaterTopUp` |
| 870 | The handset joins segments, and the home does not. | Demands the 13 segments as they were sent, and the four texts from a handset's joining | `TestSegmentsArriveAsTheyWereSent` compares every byte, under repeats and a shared reference. |
| 922 | The data session stands beside the emergency one, and carries the download. | Releases the data session first | `TestAnEmergencySessionCarriesNoOtherDownlink` counts the emergency session's packets, with the data session and without. |

Cases 79 and 80 would pass if they could no longer read the radio's headers. Their reader saw 5,954 records of both epochs in a run of 79.

## Not run

- 88, `ring-node-dies`, which needs 16 processors.
- Any control, and the cases with other people's gNBs.
- The other 214 cases on f670db3a, and any case on a later commit.

The cases of 1820, 1822, 1823, 1828, 1830 and 1840 are of faults that have not been fixed. Each ran once on 7ba02f0f, and was wrong.

## A record against a model

A model that wrote none of the code recorded three runs of ten minutes, on real processes: 26 to 28 subscribers, about 30 faults each, bundles that expire, slowing, texts, histories and a restore. Its checker shares no code with Baton, and each of its 34 rules failed on a spoiled record.

| promise | cases |
|---|---|
| Billed equals delivered; each record once | 320; 19,781 |
| Sales and their repeats | 2,206 |
| Exact balances; bundles; no debt | 24; 29; 9,799 |
| Texts once and in order, or reported | 10,356 |
| Histories' sales, attaches and moves; `who-had` | About 4,100; 1,361 |

It confirmed one fault, 2132, and found no credit or text lost or doubled. No run was undisturbed: one lost an edge to the rig's own mistake, one met a full disk, and one was starved for 148 s. The checker was corrected after two of them, and nobody has checked that.
The starved run had two things that were not traced: `baton text smpp` twice left a `submit_sm` unanswered, and 27 kB lay in a record that opened 11 s late. Renewals, webhooks, bars and clock steps were not judged. All three runs were before the last fixes.

## The upgrade

A federation of 0.7.0 went forward, partly back, forward and through `finalise` three times, with kills and cuts. Native calls, bills and balances were whole, and backups from five stages restored. One UE got one SMS twice, which was not traced. Replacing an edge silenced its UEs for 1 to 8 s.

## Seen at the edge, and not traced

Echo Responses that were reordered by up to 50 ms left 19% of the downlink unbilled.
