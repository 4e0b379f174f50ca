# Bug 4258: a home's outage doubled Kannel's waiting texts

**Found by** a model tester of clients and connectors. The first home was down for 135 s, and ten texts were delivered and billed twice.

**Cause.** Submits waited, unanswered, behind the one request that was under way. Kannel repeats after a minute, and both copies were saved once the home was back.

**Fix.** Once a request has taken 20 s, the submits behind it are refused for now. They have reached no node, so that is true.

**Left.** The texts of that one request may have been saved, and SMPP has no answer for that, nor a mark for a repeat. They can still come twice, as the manual says. Taking a like text for a repeat would lose real ones.

**Test.** `TestASubmitBehindAStuckRequestIsRefusedForNow`.

Its outside case then delivered 11 texts of 10, where it had delivered 20. So it still fails, and the bug is open.
