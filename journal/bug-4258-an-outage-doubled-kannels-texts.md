# Bug 4258: a home's outage doubled Kannel's waiting texts

**Found by** a model tester of clients and connectors. The first home was down for 135 s, and ten texts were delivered and billed twice.

**Cause.** Submits waited, unanswered, behind the one request that was under way. Kannel repeats after a minute, and both copies were saved once the home was back.

**Fix.** Once a request has taken 20 s, the submits behind it are refused for now. They have reached no node, so that is true.

That left the texts of the one request, and its outside case delivered 11 texts of 10, where it had delivered 20. Taking a like text for a repeat would lose real ones.

**The rest,** by a model developer of bills. The server need not know whether a like text is a repeat. It gives the newer submit the stuck one's place, and refuses the *older* for now. A client that has given up on that one ignores the refusal, and is told once of one text. One that meant two sends the refused one again. Either way as many are saved as are acknowledged.

**Left.** A client that closes its connection instead of repeating on it ends the request. Its text then comes twice only if the home had saved it just before the outage. So it does if the answer crosses the repeat. SMPP has no mark for a repeat, and the server keeps nothing.

**Tests.** `TestASubmitBehindAStuckRequestIsRefusedForNow` and `TestARepeatOfAStuckSubmitTakesItsPlace`.
