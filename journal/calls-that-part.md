# Calls between phones whose ends part

**Problem.** When the two ends moved to different planes, the path grew by one crosslink, but the gap was 80 ms. The cores found each other only through
a grant that one held for the other's phone. With none, the frames went by the anchors: two feeders, or 50 ms more.

**Choice.** Voice also goes straight to the other end's shard, and a source hands that place on before the move (f96d5d6). On `split-local-calls`, on a busy machine,
the gap's p99.9 fell to 24 ms. In the simulation it is 16 ms.

The anchors' copy still goes. Leaving it out would save feeder bytes, but then a stale place would lose frames, where now it only delays them.

## Two retunes in a row

With a retune of 20 ms the gap was still 63 ms. One end was mute, and just as its frames resumed the other went deaf.

| option | `split-local-calls`, gap p99.9 | |
|---|---|---|
| The ends wait for each other, and one follows as soon as the other is released | 63 ms | Two targets do not answer at one instant, and following makes the retunes adjacent. |
| With two targets, the second end asks again later | 61 ms | Retries and the 300 ms wait met by chance, in a quarter of the simulation's plays. It was never committed. |
| Each end waits for the other's next frame, however long | Not built | The source would serve for a retune longer after its release. |
| Never move together | Not built | Every on-board call would pay a crosslink, where one that moves together pays nothing. |
| **Together if one shard sends both to one core. Otherwise the lower address goes early and the higher late.** | 46 ms | It needs no message. |

46 ms is the retune, the crosslink, and a radio round trip. Two ends that have both been held back, by an election or for want of a proof, can still meet.

## What was guessed wrong

A core that had the receiver staged trusted the grant, and passed frames on only to its source. When the receiver chose another target, that source
refused them, and three frames went by the anchors. A staged receiver is now one more place, beside the shortcuts.
