# Bug 4193: a delivered text was reported as expired after a cut

**Found by** a model that read the project's limits, where this was listed. A second reader had already noted that the home could say `unconfirmed`.

**How it showed.** A phone took a text, and its core was cut off with the acknowledgement. When the validity ended, the sender was told `expired`.

**Cause.** The home took the lack of an answer for a failure, though it knew that the core could not speak.

**Fix.** The leader notes which cores a mailbox's letters were sent to. If one of them has not been heard for 3.5 s in a row since, it logs `ExpireInDoubt`, and the letters that were sent are reported as `unconfirmed`. That command needs level 7.

| option | verdict |
|---|---|
| Wait with the report until the core is heard | A sender would wait for ever for a dead plane, and a code's validity means little then. |
| Mark each letter in the log when its core falls silent | It outlasts an election. It also costs an entry for each mailbox at each cut, and the mark would stay after the core was heard. |
| **Keep it in the leader's memory** | Chosen. A new leader takes the present owner to have been sent everything. |

**Cost.** A text that was sent into a cut, and never arrived, is `unconfirmed` too.

**Left.**

- A new leader does not know of a core that the phone has left, or whose session has been parked. That text is still `expired`.
- A model tester showed that a text is still `expired` if its answer waits at an edge that is cut off from its core (4199). The home goes only by the core. That is open, and 0.8.0 has it too.
- An acknowledgement that the radio loses looks like a text that the radio lost, at every core.
- A UE's own SMS looks refused if a cut of 20 s loses the home's answer. The edge has the same inputs whether the SMS or its answer was lost, and the UE's timer makes a failure of silence too. The refusal is a temporary one, and the home recognises the repeat.
- A UE that registers afresh during the cut gets an SMS again, since it does not say what it has had. So did one that was rescued from the cut, in one run of the widest outside case. That was not fixed.

**Test.** `TestATextWhoseAnswerIsInACutOffCoreIsNotReportedAsExpired`. The simulation and the outside check now accept `unconfirmed` for a text with a validity, the latter only beside a cut.
