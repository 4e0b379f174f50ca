# What a crowd records, and how the checker reads it

## The problem

The voice gap is defined on single frames, and the checker must recompute it from files. Tidewater has 3 million frames a
second, so a line for each frame would be 120 million lines in a 40 s run.

## Options for voice

| option | size for one storm (5.3 million frames) | exact? |
|---|---|---|
| A line for each frame | About 200 MB of text (estimated; not built) | Yes |
| The longest gap in each 100 ms | A million values, and 90 million in a 30-minute run (estimated; not built) | Not at the edges of a handover's window |
| Every frame near a handover, every gap over 40 ms, and the longest of the rest | 7 MB for the whole history, measured | Yes |

The third was chosen. Each direction of a call keeps its last 128 times of hearing, so the second before a handover can be
written when the phone leaves. Size grows with handovers and trouble, not with frames.

A 30-line script that shares no code with the checker recomputed the gap, the interruption and the acknowledged records of
`one-storm.yaml` and of `bad-day.yaml` with 3,000 phones. Counts agreed exactly, and quantiles to the histogram's 0.2%.

## Text, not a binary format

Tab-separated numbers under gzip can be read with `zcat` and `awk`, which is how most faults get looked at. Unzipping and
parsing are about a quarter of the checker's CPU, and a million phones are checked in 5 s, so a binary format has little to win.

## Judging a phone's whole life at once

A streaming checker needs little memory, but each promise becomes a state machine that must guess the future: a silence is
excused by a bar that the phone hears of later. Here each phone's events are gathered, and the promises are written as
operations on sets of times. Memory is bounded by reading a long record several times, for a share of its phones each time.

| 30 minutes, 7.7 million events, 8 cores | time | peak memory |
|---|---|---|
| A million events a share | 6.6 s | 3.5 GB |
| Half a million, and other shares' lines skipped after the third column | 8.4 s | 1.9 GB |

The cost is that reading grows with the square of a crowd's record.

## Calls after a bar

If a barred phone stopped talking, a bar that did not hold would go unseen. If it went on sending frames, `frames.lost`
would count thousands that were rightly refused. So the call hangs up and both ends send an unnumbered tone. The checker does
not take the core's word for the bar: a hang-up that no operator's action explains is a dropped call.

## What failed

The crowd's own code costs 90 ns a frame with a warm cache, but a whole crowd used 3.5 µs a frame in `one-storm.yaml`: a third
in `sendmmsg`, and much of the rest in cache misses. Storing the streams' rings row by row, so that neighbours share cache
lines, raised the benchmark to 121 ns and showed no gain in a real run. It was taken out.
