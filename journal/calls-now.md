# Where to measure calls for the console

With a retune of 400 ms, 124 of 124 calls dropped under "All well", and 85% radio loss left the gap green. The only figure was the phone's word on
its own handovers, summed since the nodes started.

| where | sees | why not |
|---|---|---|
| A serving replica or an anchor replica | One leg | It would report loss that the other leg made good, and a dead one reports nothing. Only leaders are asked for status. |
| The phone | The downlink, calls on board included | Its reports cross the very radio that is failing. Every replica and every later core would have to agree on what had been counted. |
| **The gateway** | The uplink after both legs have met | It misses calls between phones, and loss on the downlink alone. |

Only the last was built. It needs no log entry, and goes on reporting when a whole plane is dead. The gateway keeps the last minute itself, so a page
opened after the event still shows it.

A gateway cannot see a call end, so silence alone is no drop: a silence counts only if the phone's numbers skip, or the far end talked throughout.
The second rule covers a phone that could not send at all. On the same 124 calls the console now shows 115 drops while the window is open and 124 a second later.
On a run where the lab counted 101 dropped calls, it showed 118 drops: it counts silences, and the lab counts calls.

A link is down while it is being set up, and opening the page sets up a link to every plane. Forty planes gave "24 problems" for one second, so a
link now counts as cut only when two statuses in a row say so.
