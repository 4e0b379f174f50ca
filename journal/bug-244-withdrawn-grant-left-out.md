# A withdrawn grant was left out of the hold

**Found by** a model testing the unreleased code.

**How it showed.** A phone woke its grant at a plane that had just been cut off, and spent its 900 kB on board. Its old owner gave that grant up. The phone restarted elsewhere, nothing was held, and it used 1.8 MB.

**Cause.** The home noted only the grants that were open when a session was parked or replaced, and then only if their core's lease had ended.

**Fix.** Every withdrawal of a prepaid session's grant asks that core for a [reckoning](reckonings.md), in the one function that withdraws. A report under an earlier epoch does not stand in for it, since it may be from before the waking.

Marking only the drops that end by expiry would be cheaper. But a core can acknowledge its feed in a moment's contact, and be cut off again before its reports have crossed.

**Cost.** A feed entry and an answer for each grant that is withdrawn from a prepaid session. Both wait for company unless a phone is waiting.

**Test.** `TestAllIsHeldForAGrantThatWasWithdrawnFromASilentCore`.
