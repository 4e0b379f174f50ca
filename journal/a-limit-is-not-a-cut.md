# A limit on Echo is not a cut

**The problem.** Three bugs in one mechanism left downlink unbilled that had all arrived: a swapped number (1800), a limit on the rate of answers (2073: 2 of 760 packets billed), and answers out of order (2133: 19% unbilled).
Each time the edge took "not the answer that I expect next" for evidence of loss. It had assumed what a gNB does, and never tested that. And it asks 3,000 times as often as the standard allows (800), so a gNB that skips requests is within its rights.

**The rule.** A request counts as unanswered only when nothing but loss explains it.

## Telling a limit from a cut

One silence cannot be told: the edge receives the same in both. But a limit depends on how much the edge asks, and a cut does not. So the edge asks more, at a moment when an answer has just shown N3 whole.

| option | verdict |
|---|---|
| Bill in spite of skipped requests, once a gNB has skipped often | It bills an N3 that flaps or loses datagrams, which the edge can see. |
| Halve the pace after each gap | A real cut slows it too, and the next short cut is billed. It learns only by leaving bytes unbilled. |
| Send each request twice, and look for a first answer with no second | It finds a token bucket, but not a quota of ten in each second. |
| Ask a limited gNB once a second | One lost request then silences its calls, and every caller of `echo` needs a gate. |
| Ask by empty G-PDU whenever Echo is skipped | A gNB may log each, and may limit those too. UERANSIM answers none. |
| **A burst of 64. If only its start is answered, measure the longest run of skipped requests for 3 s, and excuse that many.** | Chosen. Rounds, verdicts and books do not change. A gap is not judged until the trial that it starts is over, so a limit that is set during a download leaves nothing unbilled. |

A gNB with no limit pays 64 small datagrams at its first answer. After gaps they come at doubling intervals, up to one burst a minute, which is 2% more requests. The packet path has no new work.
Nothing is stored: a new process tries again at its first answer.

The trial is counted in requests and not in time, so a stall of the edge cannot end it. A late answer to the end of the burst still passes it, so a stall of the gNB cannot fail it for long.

**Wrong guesses.**

| at first | what the tests showed | now |
|---|---|---|
| Every gap started a trial when its backoff allowed | A limited gNB was on trial nearly all the time, and a cut of 1.6 s that fell in one was billed: 160 packets, behind three limits of eight. | A gap that is excused starts one only after a minute. |
| A burst that drew no answer at all counted if that happened twice | An N3 that lost half of its milliseconds did it twice: 1,405 packets billed for 1,031. | It is sent again at each of the next answers, up to eight times. |

## Reordering

An answer that skips others now waits 200 ms for them. To learn each gNB's depth of reordering would write off the first rounds that show it. The cost is that a cut is written off, and the bytes behind it reported, 200 ms later.

The first answer on a path that is down does not wait. When it did, the path was no longer in doubt for those 200 ms, and its packets not yet written off. A prepaid UE that registered again just then had its credit held for 15 s: `TestCreditThatRanOutInPacketsForADeadGNBComesBack` failed on seed 1, which was landed and broke the main branch for ten minutes.

## For a second reader

**800 is a limit.** A cut that falls between two requests changes nothing that the edge receives (`TestOnlyACutThatFallsBetweenTwoRequestsIsBilled`). So at the standard's rate any cut of under a minute can be billed, and no core can keep both that rate and the promise.
The promise wins where the gNB lets it. One that answers under one request a second is asked once a minute, but for one trial an hour.

**The old test of 2073 asked the impossible, and is replaced.** Its filter passed requests for a tenth of each second, however many there were. `TestAFilterThatGoesByTheClockLooksJustLikeACut` shows that the edge then receives the same answers at the same times as from an N3 that is cut for the other nine tenths.
The new test plays eleven limits that count requests, as buckets and as quotas, and demands an exact bill and no pause of each.

**What that argument does not reach.** A quota of 57 or more in a period of several seconds counts requests, and yet passes the burst. A burst as long as the gNB's last run of answers would find it. That is up to 3,000 requests, which would overflow a gNB's socket and lose its calls' packets at every cut.
So the limits name it, with what to set instead. If the gNB answers empty G-PDUs, each such silence costs 1.1 s.

A queue that drops its tail can look like a limit, and a limited gNB whose N3 is cut through two trials in a row like one that is too slow. Loss is then billed until the next trial: a minute, or an hour. `baton status` shows the second.
