# Bug 1224: after a restore onto more homes, barred roamers were served

**Found by** two models, which tested the clients and the operator's tools from outside. The second numbered it 1244. It came with the fix of [bug 912](bug-912-a-new-roamer-needed-every-home.md).

**How it showed.** Twelve roamers were barred in a federation of two ground cores, which was restored with a third. While one core was down, three of them registered, got a second copy with no bar, and were served.

**Cause.** A roamer was created at its IMSI's default home if the others were silent for a second. The default is a hash over the realms, and a restore keeps each subscriber's home. An import into 0.6.0, or before the agreement, leaves such *strays* too.

| option | verdict |
|---|---|
| Undo 912 | With 300 homes, one is always down. |
| A restore moves roamers to their default | It mends one source of three. |
| A mark in the federation file that there are no strays | No upgraded federation would ever have it, and a new agreement makes it false. |
| **Each ground node lists the strays while the homes answer** | Chosen. No stray is made afterwards, so the list stays whole, and it needs no log. |

**The fix.** A node takes that census when it starts, and when the partners change. A silent home is passed over only for an IMSI that a whole census lacks. Below level 5 there is none, since 0.6.0 may still make strays.

**Cost.** A federation with partners has each home's table scanned once for each start of a ground node, by one request at a time from each. A node that starts while a home is down enrols no new roamer until that is back, as in 0.6.0.

**A second look.** It seemed that an import of a partner's IMSI with another `home`, through a node that did not have the new agreement yet, could slip behind the census. A fix was modelled, in which each home logs the partners' prefixes before it is scanned. Its test then showed that such a node refuses the IMSI, as not of this network, so the model was dropped.
One way was real: a row that is checked just before an agreement ends, and placed after. No IMSI of another network is now created away from its default home, whatever the agreements. Without that `TestANodeThatLacksAnAgreementMakesNoStray` printed "it has 1 copies".

**Test.** `TestARoamerAtAnotherHomeIsNotDoubledWhileThatIsSilent`.
The finder's case was right three times of three, and so was its control. Those of bugs 867 and 912 were right once each.
