# Bug 999: credit is held after a rescue (open)

**Found by** the audit's schedule `edge_cores`: [its runs](bug-947-what-the-audit-still-fails.md). The fix of [bug 1335](bug-1335-ample-credit-is-spent-twice.md) widened it to every balance.

**How it shows.** A prepaid UE is rescued, or registers afresh. While its old core is away it can use only top-ups. After that, what the core had carried and the edge had not reported stays held for 10 minutes. No credit is lost.

**Why the first part has no fix.** Take two runs with a plane that is cut off. In one the UE spends its whole balance on board, which `cut_off` promises that it may. In the other it spends nothing. It then turns up elsewhere.
A standard UE carries no count, so the home has the same inputs in both. Any byte that it allows in the second is an overdraft in the first. To split the balance beforehand only moves the wait to the UE that stays.

**The second part** is the same with an edge in the plane's place. Its core knows what it sent there, and not what the edge passed on. A dead edge and a cut-off one look alike, and the second will have those bytes billed.

**Test.** `TestARescuedUECanUseItsCreditWhileItsOldPlaneIsAway`, which is expected to fail.
