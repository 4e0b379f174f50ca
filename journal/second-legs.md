# When a replica dies: first legs at once, second legs slowly

**Problem.** On 88 machines, a replica's death in a storm gave a gap p99.9 of 190 to 235 ms, though every call has two legs. Traces showed three causes.

- An arriving call chose its legs by its address, so a third put leg 0 on the dead replica. The survivors were shedding second legs, so those calls had none. That was all of 1,157 long gaps in three runs.
- Two thirds of the calls replaced a leg in the same 100 ms, and each repeated sixteen frames: 15,000 in all.
- The survivors then carried half as much again, and one of them two thirds of the first legs.

| step | gap p99.9, ms |
|---|---|
| The target's answer names the replicas to use (2a2295b) | 187 to 78, in the prototype |
| Swap the legs, and never build a new one (a sketch, on slow hosts) | 85 and 68, where building them at once gave 105 to 200. It gives up the cover against a second fault. |
| Beacons in place of that answer; second legs back within 1 s; the swap repeats four frames (a39b230) | 158 and 125. The survivors' loops were still full. |
| No repeats at a swap; second legs within 5 s, and only under 60% busy; the anchor sends none meanwhile; calls spread over 5.4 s (440014d) | 60 and 100, and on 27 machines 60 and 57 |

The rows are from different hours, on hosts whose speed drifts, and other things changed between them.

Three paces then ran in turn on 27 machines, twice each, with one node paused for 3 s in a storm:

| second legs come back | gap p99.9, ms |
|---|---|
| Within 5 s, under 60% busy | 108, 68 |
| Within 1 s, however busy | 70, 59 |
| Never | 62, 68 |

Those hosts were slow, and had gaps of 63 ms before the fault. The runs cannot rank the paces, and give no sign that the chosen one is best. It stays because it adds least to a survivor that is full, and keeps the cover.
Most long gaps were now of calls with one leg, whose survivor stalled for a garbage collection. On 88 machines about 20 calls also heard a pause for 58 to 93 ms as though they had no second leg. That did not recur on 27, and is not traced.

A fixed slow pace broke a case that had passed: leaders that die one after another, on an idle shard, lost frames. So the pace follows how busy the shard says that it is.

## Repeats

A swap needs no repeat if leg 1 carried the call, and the phone cannot see whether it did. The test that pauses a node of the source, the target and the anchor together shows what each rule is worth:

| the phone repeats | frames lost going up, of 2,994; mean of 12 seeds |
|---|---|
| At every change of replica, about 100 ms after the fault (26866c5) | 7 |
| Only when leg 0 moves, at 50 ms | 80 |
| Only when its one leg's replica says that it has turned from an anchor replica | 20 |
| Both of those | 14 |
| **That word, or when its one leg brings no voice** | 9 |

The old rule worked by accident: it came late enough for the mesh to have found another way. A repeat at 50 ms goes into the same hole. The last rule makes no repeats under one fault.

Coming down, about 39 were lost, and 70 once the mesh waited longer for a peer that had been late. The gateway kept its voice for less time than a verdict took. Keeping it for 200 ms leaves about 10.

At a ground core the legs cross, so the downlink's leg 0 can end at the phone's leg 1. A call that had only swapped was silent for up to 850 ms behind a mute replica, with second legs shed.
So a call whose one leg brings no voice does not wait for its turn.

## A radio with room for one leg

`thin-radio` dropped 68 of 400 calls, with 37% of the copies lost, which at random would drop none. A full queue drops the last datagram of each burst, and calls keep their order from frame to frame, so the same calls lost both copies for seconds.

| option | calls dropped | frames lost |
|---|---|---|
| 765f78d | 0, with a silence of 240 ms | 16,705 |
| Nothing | 47 to 71 | 24,000 |
| Write second copies behind all first ones in each turn | 4 to 8 | 15,000 |
| **Keep to one replica while beacons show a queue** | 0 | 480 to 580 |

The third needs no timer, but some turns hold more first copies than fit, and those calls starve as before. It was not committed.
The fourth needed no change in the cores: a replica that is named for both legs already carries both, and sends the phone one copy.
Timing the subscriptions would have seen the uplink too, but they are 250 ms apart, and a call starves in 300.
