# Bug 353: credit came back while its count was still on a gateway's slate

**Found by** a model that read the slate of [bug 218](bug-218-liars-and-starved-gateways.md). It was reproduced in the simulation, and not with real processes.

**How it showed.** A gateway node sent out packets whose Acks were lost, and its process was killed. The next one carried packets at once, but its messages did not reach the home for 20 s. A balance of 200,000 bytes bought 202,500 (3 seeds of 3). With no delay it bought no more than it should.
The seeds' checker allows 100 ms for each death, so it had not seen this.

**Cause.** A sender asks its home what a process that has gone took last. The home asked only the sender's anchor, which before the slate was the only other place for that count.

**Fix.** The home also asks that gateway node for a reckoning, which the node answers once all its counts are logged, those of its slate included. A node keeps only one request of a home, so rounds and questions now share one. No message is new.
spec/reckonings.pml now has the slate and the question.

**Weighed, and left.** The phone could be told late, and spend the credit after all, as it does for a phone's receipt. By then it may have used it.

**Cost.** Two small messages or more for each home after a gateway's restart. If the node is away again before it has answered, that credit stays open until it is back or retired, as for any silent receiver.

**Not traced.** A balance was once seen 102,000 bytes lower than one round had delivered. No record or script of that run is left. Ten rounds of a prepaid upload with real processes, with 15 kills of the gateway, were each exact to the byte.
This bug cannot explain it, since it bills only what was delivered. [Bug 356](bug-356-slate-outlives-a-wipe.md) could, if that run reused a directory and its keys.

**Test.** `TestCreditIsNotGivenBackWhileItsCountIsOnASlate`.
