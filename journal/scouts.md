# Who tries the target's radio

**Problem.** A ticket left a phone no way back, so each first pinged its target. With a retune R that is two retunes and a round trip away from the call,
and then one more retune to move. At R = 50 ms the gap was 130 ms, against 52 in the release before. A call also waited at most 60 ms for the answer, so with
a slower radio none ever moved, and 180 of 200 dropped. The fault table had no retune, and saw neither.

| option | gap with no fault | the target's radio is dead | |
|---|---|---|---|
| Every phone tries (765f78d) | 2R and a round trip | Survives up to R = 100 ms | |
| Nobody tries (8f60866) | R | Every call goes there | |
| The answer comes back through the cores | 2R | | Not built. It saves only the round trip. |
| The phone asks for its ticket from the target, once answered | R, two round trips and two crosslinks | Safe | Not built. It puts the source's log inside the gap. |
| Phones choose themselves as scouts, at random | R | A small cell often has none | Not built. |
| The source asks for scouts. With none, a call goes first; if that goes unconfirmed, the next call tries (d70fe9c) | R, but see below | Only the first call goes there | |
| **The same, and no call ever tries** (c8701c3) | R | Only calls that go first, ever more slowly | Chosen |

The sixth row failed in the simulation. A killed or mute source replica lost the first call's release, the source took the missing arrival for a dead radio,
and a call paid for a trial: 133 ms where the others had 69, in 1 play of 8.

Arrivals are the second proof because scouts run out: one idle phone proves the radio once, and then has moved. The target counts only a call's HERE.
An ACTIVATE would not do, since a mute target hears those too.

On a busy machine, the case with R = 50 ms then had a gap p99.9 of 52 ms, and the slow radio dropped no call.

## What it costs

A call with no scout beside it goes to a dead radio, and must come back. That survives a retune of 50 ms, now that voice is kept for the way back. At 70 ms a mute target dropped it in 3 plays of 24.
At R = 100 ms it is silent for about 330 ms and drops, where a trial saved it. The first form of the test asked for R = 100 ms and failed; it now asks for 50.
110 ms of that is the wait at a radio that has not been timed. A shorter one would turn calls back from a target that is only slow.

The other choice is a trial for that call, which doubles the gap of every lone phone at every handover. A dead radio above a cell with no idle phone is far rarer than
that, so the safeguard would cost more than the fault.

## What was guessed wrong

- A failed scout first counted for 1.5 s, and then for 2. When the scouts had left for another core, a call went to the dead one. It is now 5 s.
- The phone left just behind a frame coming down, with no thought for the one going up, which then waited for the whole retune. Waiting for it too
  took the simulation's worst gap at R = 20 ms from 19 ms to 15, and from 35 to 26 with a target replica killed.
