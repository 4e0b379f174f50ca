# Bug 4402: a gNB that was behind had its losses billed

**Found by** a model developer of bills. On separate machines, a pod's test gNBs had read N3 up to 3.3 s late and lost some of it. That run left 23 MB of 1,160 unbilled, and billed 441 bytes that were not delivered. Its record was unsound, so the edge's rig played the like.

| in the rig | bill |
|---|---|
| Answers 3.3 s late and in order, through handovers and idling, prepaid or not | Exact in all 16 cases |
| Answers 1.5 s late, and 400 ms lost in each 2.5 s | All 480 lost packets were billed |

So lateness alone costs nothing. Two of the run's short bills that were read lack 140 and 141 frames, which is about the length of a trial, and so fits [4401](bug-4401-lanes-wrote-off-proven-rounds.md). That this bug made the 441 bytes is not shown.

**Cause.** A lost request begins a trial of the gNB's limit on Echo. After 3 s that counted every request which had no answer *yet* as skipped. Beyond 60 of those, twice, the gNB was taken for one that answers too seldom, and all that it was sent was billed for an hour.

**Fix.** Only the requests since the last answer came count as skipped, and a trial lasts until the answers have nearly reached its end, or have stopped. In 24 cases of lateness and loss, all 18 whose gaps were under 1.2 s then billed no packet too many, where 10 had billed some.

**Cost.** A trial of a slow gNB is longer by its lateness.

**Left.** Gaps of over 1.2 s in two trials running still look like a quota, as [4104](bug-4104-a-full-queue-passed-for-a-limit.md) says.

**Test.** `TestAGNBThatIsBehindIsNotTakenForOneThatLimitsEcho`.
