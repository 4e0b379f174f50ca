# Bug 4104: a full queue on N3 passed for a limit on Echo

**Found by** a model reader of [the journal](a-limit-is-not-a-cut.md), and shown in the edge's rig. Behind a queue that passed 125 datagrams a second, a UE was billed for 123 kB and heard 106.

**Cause.** A queue that drops its tail passes the start of a burst and then a steady rate, as a limit does. The edge then excused every gap up to that length, for as long as the gaps went on, and billed the packets that were lost in them.

**Fix.** It no longer excuses gaps. It leaves out as many requests as the limit would skip, so a real limit skips none, and any gap that is left is loss. Only the gaps of a first trial are excused, since a limit that was there from the start is the likelier cause.

| try | result |
|---|---|
| Slow down, and excuse the gaps of every trial | The 3 s of the trial were still billed: 5.5 kB too much. |
| Excuse only the first trial | No byte too many. But a deep bucket passed a successor's short first trial, and cost 3 s at each restart. |
| **Also record that a gNB is limited, so that the successor's first trial is long** | Chosen. |

**Cost.** A limit that is set later, or tightened, leaves up to 5.5 s unbilled, and a tightened one is measured again only once a minute. Behind a limit a round lasts up to 1.5 s, so verdicts and last counts wait that long.

**What is left.** A queue that is full during a gNB's first 3 s at a process is still taken for a limit for those 3 s. Two trials that each meet a cut of over 1.2 s just after their first answer still have the gNB taken for one that answers too seldom, and billed blind for an hour. The edge hears just what such a gNB would say.

**Test.** `TestLossInAFullQueueOnN3IsNotTakenForALimitOnEcho`.
