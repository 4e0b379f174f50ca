# 4301: an edge ends calls that would fit once its storm is over

**Found** by a model developer of the calls' cost, in the first storm of `standard-storm` under `bench/thief.py --share 0.6 --pause 10-40`, on 16 processors.

**How it showed.** The target ended 1,375 of its 2,750 calls, a second before its last move. Its source had carried the same calls under the same thief, and lost no frame. A line for each of the budget's measures showed why. Signalling waited for over a second, so the patience was down to 10 ms, and 75% of the packets were shed. Packets had 38% of the time, and none waited long enough to swamp a call.

**The cause.** Calls are ended for a loss that would last if packets had 80% of the time. That was worked out as if a shed packet were free: twice the time would carry half of the packets, so half were lost for good. But `BenchmarkShedding` gives a call that carries a fifth of its frames 52 to 72% of a whole one's cost. Twice the time carries them all.

**The fix.** While the calls are all new or all old, and none is swamped, the estimate charges a shed packet half of a carried one. If the loss is light by that, the shortage must last 10 s, as any light one must. The same storm then dropped 123 calls, where two runs had dropped 1,320 and 1,274. That was one run of the first try below, which decides the same there.

**Failed tries.** With that estimate everywhere, `starved-edge.yaml` dropped all its 200 settled calls, and none without it. With it only in the proof, but beside older calls too, two runs dropped them all again. They are saved only by the early ending of the newer calls.

**The cost.** Such an edge keeps all its calls thin for up to 10 s, where it made half of them whole after 3 s. Its moves get no time from ended calls.

**The test** is `TestShedding/new_calls_that_are_thinned_for_a_storm's_sake_are_ended_only_if_they_would_not_fit_without_it`.
