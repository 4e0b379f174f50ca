# When two faults take both legs

**Problem.** One node each of the source, the target and the anchor pauses, again and again. `pausing-nodes` pauses them together for 400 ms in every 600. That was the worst of three
rhythms at 765f78d: 2.2% of frames lost, against 1.2% for 200 ms in 400, and 1.0% for 500 ms in 1 s. Two pauses in nine take a call's serving replica on one leg and its anchor replica on the other.

No verdict can come in under 50 ms, which is three frames. Three frames, two times in nine, in every thirty is 2.2%. So quicker timers could not reach 1%, and the frames must be sent again.

| 20 plays in the simulation | lost going up | lost coming down |
|---|---|---|
| Before | 2.0% | 2.2% |
| One measure of a leg, and the phone repeats its voice through a new replica if the call has been silent | 0.3% | 2.2% |
| And the gateway repeats its last 100 ms past an anchor replica that fails | 0.2% | 0.7% |

The second row's condition was a mistake. Once the gateway mended the downlink, calls were often not silent, and did not repeat: the test's third seed later failed, at 1.08%.
The phone now repeats at every change of replica. In 16 plays that took the frames lost going up from 489 to 140, and the worst play from 1.5% to 0.6%.

Before that last change, real processes lost 0.34%. The silence is no shorter: it was 165 ms at the longest, as before, and the repeated frames come late.

Sending each anchor's copy to both serving replicas would lose nothing coming down, but doubles the feeder's bytes at all times. It was not built.

## One measure

The phone had a score of each leg's copies, and a watch that probed. The score could not tell whose fault a missing copy was. It moved a leg for an anchor's pause,
at times onto the serving replica that had paused too. The watch alone passes every test of faults (5e5cc64), once it covers leg 1, calls that only listen,
and a replica that answers other phones but not this one. It now also allows for the radio's round trip, where it had a fixed 55 ms.

One thing is worse. The score replaced a replica whose radio lost a third of its copies within a second. The watch needs three losses in a row and a lost probe,
which by calculation takes about two seconds. The other leg carries the call meanwhile.

The audit then found a call whose uplink was silent for 1.7 s, with two of its core's replicas down. Leg 0 went only to replicas that were not in use, so it
alternated between the two dead ones, while leg 1 brought nothing. The simulation showed the same with second copies shed. Leg 0 now takes leg 1's replica when its replacement does not answer.

Three mechanisms stay. The `Hears` bit is what the watch measures. A replica with no way to the anchor still says so itself, and a changed leg is still claimed three times.
Acknowledgements could replace those only if they said which leg brought each packet, and they do not.
