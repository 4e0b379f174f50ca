# Bug 1315: an edge ended a third of a storm's calls after a short stall

**Found by** the model that timed the fixes in turn with 0.6.0. A change for bug 792 caused it.

**How it showed.** `standard-storm` dropped 947 calls of 2,625 in one run, and 886 in another. In the second, the edge refused about 820 at once, 1.5 s into the storm.

**Cause.** An edge that was far behind for 300 ms ended up to three quarters of its calls, if they had come in the last 2 s. In a storm all have. No run recorded which rule fired, but the older one ends at most half.

**Fix.** That rule is deleted, so a shortage counts after 800 ms again.

**Cost.** An edge that is really overloaded acts half a second later. The figures for bug 792 were measured with the rule, and have not been again.

| build | runs, on 16 processors each | calls dropped | p99.9 of the gap, in ms |
|---|---|---|---|
| 0.6.0 | Seeds 201 to 203, beside `single-faults` on a machine of their own | 0; 0; 0 | 74; 56; 59 |
| With the rule | In turn with those | 0; 947; 0 | 116; 10,732; 75 |
| 525b064a | The same seeds, on a busier machine | 0; 0; 0 | 53; 211; 190 |
| With the rule | There | 0; 0; 886 | 61; 67; 2,892 |
| Without it | There | 0; 0; 0 | 166; 71; 78 |
| Without it, again | There | 0; 0; 0; 0 | 82; 103; 64; 90 |
| 0.6.0 | Beside `bad-day`, on a machine of their own | 0; 0; 0 | 78; 68; 71 |
| Without the rule | In turn with those | 0; 0; 0 | 128; 61; 76 |

So 2 runs of 6 dropped calls with the rule, and none of 10 without. In one of the last, a storm took 10.6 s. No run since the overload changes has met the bound of 60 ms, and the runs vary too much to say whether they cost any of that.
`single-faults` passed all six of its runs, in 327 to 352 s of processor time against 0.6.0's 334 to 354. So did `bad-day`, in 270 to 282 s against 266 to 284.

**Test.** `TestBudget`, "half a second far behind ends none of the calls that have just come".
