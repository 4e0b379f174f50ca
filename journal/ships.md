# Phones on ships

**The problem.** A core learned a phone's cell only at an attach or a resumption. A phone that had sailed on would be staged by the wrong cell's moves, and its history would name the wrong place.

| option | outcome |
|---|---|
| Say nothing | Handovers work, for a round trip to the home each. The history is wrong. |
| Resume at each new cell | A gap in the call, for what is only a hint. |
| Send the emergency service's `Locate` | That gives the phone an emergency's priority, and is never logged. |
| A signal that the replica acknowledges | After A, B, A, a replica that has yet to apply B acknowledges A, and the log keeps B. |
| **A signal that is repeated, from 1 s down to once a minute, and anew under each epoch** | Chosen, and the only one built. A replica passes it on only if the log differs, so a repeat costs no entry. |

Cells are points, so a ship is in the nearest. Neighbouring cells may be under different planes, so the old cell's is heard for one more overlap. Without that the phone would have to search.

Only differences of a track's times matter. So dates are read both day first and month first, and the file is refused only if both readings work and differ. The times in a GPX route say when its points were drawn, and are ignored.

**Tried once** on real processes, with `ping` every 20 ms: a GPX track across 53° of the ring in 15 s changed plane twice, by handovers that the history has in the right cells. All 1,202 pings came back, at most 27 ms apart.

**Left.** The lab's phones and standard UEs stay in their cells. The search for the nearest cell runs on the phone's loop once a second, and has not been timed over 250,000 cells.
