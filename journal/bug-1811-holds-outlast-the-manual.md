# Bug 1811: two holds lasted longer than the manual said

**Found by** a model that tested the core from outside. It saw each once, and kept no script.

| what it saw | tries, in the simulation | result |
|---|---|---|
| A hold stood 29 s after two UEs that had exchanged data deregistered. The manual's nearest row said 15 s. | 48 runs: on one plane and on two, after a handover, in a cut, and after an edge's death | Reproduced in 19, with 900 to 4,500 bytes |
| 1,800 bytes were still held after 13 minutes, where the manual said 10. | Three of those, four UEs whose edge died just after a handover, and four phones switched off then, each for up to 13 minutes | Not reproduced. Every hold that stood at 40 s was gone after 11 minutes 10 s. |

**The first** is the last packets that one UE sent to the other after that had gone. A living sender is told that its receiver has gone, asks the home, and has them back in 15 s.
One that has deregistered asks nothing, and the home does not know to whom they went. The receiver may be a phone out of cover with a receipt, so they are held for the ten minutes of any unconfirmed bytes. The manual lacked that row.

**The second** has three possible causes, by reading. The home counts whole minutes, so ten are up to eleven. A hold also waits for a core or a gateway node that is away.
And bytes that a phone has stated as spent, in a message with no counts, stay held for as long as their count would be taken. The manual now gives the first and the third too.

No rule was changed. A hold changes neither the balance nor the bill, and a shorter one would let a late count overdraw.
