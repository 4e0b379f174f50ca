# Bugs 400 and 406: the list of unanswered top-ups

**400.** A second tab listed a top-up that the first was still sending, and offered to dismiss it. It was then credited all the same.
A tab took every top-up but its own for a stray. Now a tab holds a Web Lock for each that it sends, and a stray is one with no lock. The browser releases a lock however the tab ends, so no timer decides.
A reload drops the lock for a moment, so a tab also stops sending what the browser no longer lists.

The same happened after a move to another node's console: the old address went on listing what the new tab was sending. The new tab now confirms what it has taken, and the old one unlists that.

**406.** After Sign out the list still had each IMSI and amount. It now gives only their number. They stay in the browser's storage, since a payment must not be forgotten.

**Tests.** `TestATopUpThatOneTabIsSendingIsNoStrayInAnother`. `TestAnUnansweredTopUpOutlastsSigningOut` had asserted 406's fault, and now asserts its absence.
