# Bug 4258: a home's outage doubled Kannel's waiting texts

**Found by** a model tester of clients and connectors. The first home was down for 135 s, and ten texts were delivered and billed twice.

**Cause.** Submits waited, unanswered, behind the one request that was under way. Kannel repeats after a minute, and both copies were saved once the home was back.

**Fix.** Once a request has taken 20 s, the submits behind it are refused for now. They have reached no node, so that is true.

That left the texts of the one request, and its outside case delivered 11 texts of 10, where it had delivered 20. Taking a like text for a repeat would lose real ones.

**A try that failed,** by a model developer of bills. A like submit took the stuck one's place, and the older was refused. Its test passed, but real Kannel still delivered 11 texts of 10 through an outage of 135 s. It presumably waits a minute between giving a submit up and repeating it, and the answer fell in that minute.

**The rest.** An answer that is 25 s late is not given. The server ends the connection, so the client must repeat the text whether or not it had given up. It keeps the answer for 3 minutes, and gives it to the next submit with the same bytes, on any connection. That need not be the repeat: as many are saved as are acknowledged either way. Real Kannel then delivered 10 texts of 10 through the same outage, in one run.

**Cost.** The client reconnects after such an outage, and can miss a receipt that comes before its repeat. If it never repeats, a like text within those 3 minutes is taken for the one that was delivered.

**Left.** A client that closes its connection first ends the request. Its text then comes twice if the home had saved it just before the outage. So it does if the server restarts before the repeat.

**Tests.** `TestASubmitBehindAStuckRequestIsRefusedForNow` and `TestARepeatOfATextThatWasSavedLateIsNotSavedAgain`.
