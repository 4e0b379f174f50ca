# Pacing messages beside voice

**Problem.** Snapshots and feeds share a feeder with calls. A sender that backs off on loss fills the link's queue first,
and crawls on a radio link that loses 3% at random. So the window follows delay. The figures come from the simulated
tests in `internal/mesh`: a 20 Mbit/s link with 30 calls, and the most that any frame was delayed.

| controller | 50 ms round trip | 200 ms, 3% loss | frames lost to a 5 ms queue | uncapped, 200 ms, 3% loss |
|---|---|---|---|---|
| Adjust once a round trip, growing by half | 66 ms | 192 ms | 5.1% | 10.9 MB/s |
| Adjust eight times a round trip; grow by 20 to 50%, less on long links; count loss that comes with delay | 29 ms | 57 ms | 1.3% | 5.3 MB/s |

Both filled 15 to 17 Mbit/s of the link. The first saw a queue two round trips after causing it, when the window had
already more than doubled. The second was chosen: it starts more slowly, and voice comes first.

A cut empties the queue rather than holding it at the target. A standing queue would become the new least round trip when
that is renewed, and the delay would creep up.

Two exceptions trade delay for speed. Inside a core the window is at least 256 KiB, because delay there comes from busy
processors. And a burst of `Urgent` may open the window to 128 KiB on a link that has never shown a queue, because a storm
cannot wait for the ramp: a megabyte then takes 197 ms over a feeder. On a 5 Mbit/s link the same burst silences calls for
192 ms, once.

**Policers.** Inside a core the window never fell below 256 kB, and segments that timed out did not count as lost. Behind 20 Mbit/s, a copy of 13 MB was offered as 406 MB. Loss of over a quarter now halves the window past that floor,
and it does not grow while a fifth is lost. The same copy was offered as 23 MB, and took the 5 s that its bytes need. In simulation a policer of 3 Mbit/s on a short link is still offered about twice its rate.
