# A slow home was given more work than a quick one (3260)

**Found by** the third and fourth peaks, in which a tenth of the idle moves took over 97 s. [The first trace](slow-machines.md#a-home-that-has-no-sounder-follower-3260) left it open. A model developer of procedures fixed it.

**How it showed.** All three replicas of the one home lose 93% of their time, as 20,000 UEs move in 4 s:

    bench/thief.py --share 0.93 --pause 60-140 --after 10 --match node --only 'ground-1\.0\.' -- bench/digest.py journal/paths/slow-home.yaml --seed 4361

| one run each, on 16 processors | moves that ended | the last, s | UEs stranded | data packets lost |
|---|---|---|---|---|
| Before | 12,929 | Not within 51 | 7,660 | 45,196 |
| After | 20,000 | 9.5 | 9 | 3,513 |

**Causes.** Each made work out of a delay.

| cause | fix |
|---|---|
| A leader read every request that waited in one turn, ahead of its followers' answers. It then had no quorum, dropped the requests, and renewed no lease. | Requests for secrets have a queue of their own in the control loop. A turn reads 256, after all else. It reads none while it has no quorum, or 4,096 commands are on their way into the log. |
| A move was given up after 4 s, and the next attempt needed a spare. | An idle move waits for as long as its target keeps the UE, which is 30 s. It ends sooner if that edge is out of reach, or says that it has lost its records. |
| A UE that woke under the target began its move again, at the back of the home's queue. | It waits for the move that is under way. |
| A target that had a secret and no offer asked for another after 0.7 s. The home then withdrew the spare that was on its way. | It asks only when a later spare is offered, or after 5.5 s. |
| It also asked its core for the offer every 70 to 280 ms, and the core passed each request on to the home. | Those waits double, up to 1.1 s, or 280 ms for a call. |
| A request was repeated after 0.7, 2.1 and 4.9 s, however many waited ahead of it. | A home answers in order. So a repeat goes only if a later request has been answered, or none for 1 s. The first version of that [stalled a storm](bug-4361-one-answer-held-back-all-repeats.md). |
| A repeat that crossed its answer was logged again. | The leader answers it from what is logged. |

The fixes were measured only together with real processes. Each has a test of its own count.

**Not done.** `slowMove` stays, though it lets more moves begin when a home is slow. Without it, the UEs of one home that is cut off would fill the window for 30 s, and strand those of all others. And at the peak it never binds: an edge has 830 UEs of the largest shard. A move that only waits now costs its home nothing.
[A window for each home](paths/a-window-of-secrets.patch) is not needed either, since the queue at the home no longer harms it.

**Cost.** A request that an election has lost can be repeated 1.4 s later than before, if no other move follows it. A call's request never waits at its edge, but at the home it still waits behind those that came first.
No message, entry or record has changed. Moves wait only from level 7, since an earlier target does not say that it has lost its records.

**What is left.** A move still waits for its home's leader, so a home that needs 9 s for a storm strands UEs for 5. Only secrets that are fetched before the window would end that.

**Tests.** `TestASlowHomeIsGivenNoMoreWorkThanAQuickOne`, `TestAMessageDoesNotWaitForAStormsRequestsForSecrets`, `TestARepeatedRequestForASecretIsNotLoggedAgain`, `TestAMoveThatWaitsForItsHomeBeginsAgainAtATargetThatHasLostItsRecords`.
