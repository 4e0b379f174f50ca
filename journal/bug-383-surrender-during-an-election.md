# Bug 383: a call surrendered while its target held an election, and dropped

**Found by** a model that checked a record of requests under faults. It was seen once in 806 calls that met one fault.

**How it showed.** The target's leader was killed 0.8 s into an unforeseen window of 2 s. A call between phones was silent for 310 ms.

**Traced.** The election took 956 ms, where 600 is usual. That fits a second turn, which comes when the first candidate lacks the leader's last entry. Four phones had not moved yet.
They left their source from about 0.75 s after the kill, in the window's last quarter, when a phone asks for a surrender. The target could not resume them until it had a leader, and two waited over 270 ms.
Their source would have covered them for 220 ms after the election. The record has no radio messages, so the surrender is inferred from the times.

The simulation shows the same with a second turn. A call that was up when the window opened was silent for 334 ms in 1 of 20 runs. Calls that began just after, and so kept an idle phone's late turn, were silent for about 400 ms in 5 of 20.
With an election of one turn, 40 runs dropped none.

**Cause.** A phone surrenders a quarter of the window before its cover ends, 1 s at most, whatever its target's state. That gives up a source that serves, for a target that cannot yet.

**Fix.** A call stays with a source whose beacons say that it has its home and anchor, until a round trip and 60 ms before its cover ends. It asks for the handover every 125 ms meanwhile.

| option | verdict |
|---|---|
| Put off the surrender only while the target's beacons say that it has no leader | Beacons have no such field, and a target that elects is only one reason for a late release. |
| A phone whose call begins in a window takes a call's turn | It makes the case rarer, and leaves the first. |
| Put off every call's surrender while its source can carry it | Chosen. The script passes for 60 seeds of 60. |

**Cost.** A call's request for a surrender has no time to be repeated. If it is lost, the phone renounces its epoch when its cover ends, as for a silent core. An election that outlasts the window still drops the call.

**Test.** `TestACallSurvivesAnElectionAtItsTargetLateInAShortWindow`, which fails without the fix.
