# Bug 356: a federation that was founded again was billed the last one's counts

**Found by** the model that wrote the slate of [bug 218](bug-218-liars-and-starved-gateways.md), as a lead. Another reproduced it with real processes.

**How it showed.** A gateway was killed in a call. The data directories were deleted, and the same files founded a new federation. A phone attached, and then the gateway started.
The phone had sent nothing, and was billed 200,000 bytes. With the slate removed it was billed none.

**Cause.** A count names its session, and every new home numbered its sessions from 1.

**Fix.** A new home begins at 4,000 for each second since its federation's file was made, which is what a restore skips. The old counts then name no session, and are refused. That holds for a gateway that was left running too.

| option | verdict |
|---|---|
| The generation in the slate's name | The file is the same, and so is its generation. |
| A first start removes the slates | They may be on other machines. |
| A slate expires | A node that is down for long would lose counts, and a quick wipe would still pass. |

**Cost.** A serial in a gateway's batch takes up to 6 bytes from the first session on, as it does after a restore. It was not measured. The rule needs a clock that has not gone back, and a file with a generation.
Record ids and SQNs still begin again after such a wipe: only `baton init` makes a new federation.

**Test.** `TestAHomeThatIsFoundedAgainGivesOutNoSessionOfTheLast`.
