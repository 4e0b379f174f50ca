# Bug 917: an application could have a subscriber's number

**Found by** a model that tested applications from outside.

**How it showed.** Both were given one number, in either order. Texts from the first home then went to the application.

**Cause.** The two kinds of number were never compared, and a home looked at its applications before it asked the other homes.

**Fix.** An application claims a number at every home, as a subscriber does since [bug 152](bug-152-one-number-two-holders.md), so `spec/claims.pml` covers the race. A number from level 4 or a backup yields to any subscriber until every home has denied having it. `status` names one that a subscriber has.

Letting every application's number yield for ever needed no claims. But no text to a short code would have arrived while any home was down.

**Cost.** A new number needs every home.

**Tests.** `TestAnApplicationAndASubscriberDoNotGetOneNumber`, `TestOfAnApplicationAndASubscriberThatRaceOneGetsTheNumber`, `TestASubscriberWinsANumberThatLevel4GaveToAnApplicationToo`.
