# Bug 364: calls that had moved to another gateway node were called silent

**Found by** a model testing the clients and connectors.

**How it showed.** Of two gateway nodes, one was stopped cleanly and started again. Its four calls went to the other and back, and lost no frame. For the next minute the other, by which the
downlink entered, reported four silent calls, and `BatonCallsSilent` fired (3 of 3).

**Cause.** A node took a call for silent if it had heard the phone within a minute and still passed its downlink. Nobody tells a node that a phone has left it.

**Fix.** A node works out what the anchors do. A silent call is not its own if another usable node ranks higher for that address, or if any is usable while this one is stopping or has no way out.
That holds until it hears the phone again.

| other way | why not |
|---|---|
| Have the phone, or the node that gets it, tell the one that it has left | It is a new message, which may be lost, and frames that are still on their way would undo it. |
| Count silence only at the node that an address belongs to while all are well | Nobody would count it while that node is down. |

**Cost.** A call that falls silent at a stand-in, and whose own node then returns, leaves the figure `Silent`. One that a stall has moved off its own node is still counted there for the 2 s that it stays away.
A node that is usable to its peers and not to the anchors would still be misjudged.

**Test.** `TestACallIsSilentOnlyAtTheNodeThatShouldHearIt`.
