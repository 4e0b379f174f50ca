# A slow anchor replica passed for a thin link (3002, 3003)

In [peak 3](a-lab-that-can-give-a-verdict.md#the-runs), calls fell silent for up to 13 s where one replica of their anchor shard lost half its time. That shard's sound replicas counted up to 219,000 `dropped_no_place`.

**The first guess was wrong:** that a call which moves needs a new place at its anchor. No call has a place there. An anchor counts those drops when it obeys a serving shard's refusal.

The planes' flight records have the refusals. Their replicas took the queues for [a thin link](admission.md#a-link-that-is-too-thin), thinned their newest calls, ended them, and kept what was left as the link's limit. In a storm the newest calls are those that have just been handed over.

| replica | anchor | at, s | limit | calls ended | packets refused | its siblings meanwhile |
|---|---|---|---|---|---|---|
| `plane-36.0.0` | `ground-3.0` | 16.3 | 52 | 355 | 49,173 | Deferred now and then, and thinned nothing |
| `plane-14.0.1` | `ground-5.1` | 16.0 | 186 | 195 | 32,098 | One thinned, and the other deferred |
| `plane-18.0.1` | `ground-2.1` | 15.9 | 88 | 124 | 29,505 | Likewise |

A queue at one replica is not meant to count. But once two had shared one for a moment, it counted for as long as any call was thinned. In a unit test, 100 ms of a second queue cost 75 calls of 360.

| option | outcome |
|---|---|
| A queue that has outlasted its siblings' by 200 ms ends no call | Chosen. The test keeps all 360. Calls are still thinned, but keep their other legs. |
| Stop thinning as soon as the queue is alone | Not tried. Bug 1321 needed the thinning to go on. |
| Never refuse a call that was handed over | Not tried. That is how a storm overfills a link that really is thin, and the older calls would pay. |

**It is only a part (3003).** The first row may be of this kind. In the other two, several ways had queues for most of the trial, some of them to sound replicas, and the rule still takes that for a thin link. Why those had queues is not traced. None of this was replayed with real processes. [Slow machines](slow-machines.md) has the replay in the simulation, and the fix.
