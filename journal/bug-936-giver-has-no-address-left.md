# Bug 936: after a move, the giver had no address left

**Found by** a model that tested growth from outside.

**How it showed.** A home had fixed 150 of its 200 addresses, and gave away half its subscribers. It then refused attaches, while its taker had all 50 that were free.

**Cause.** A home gives out a block from its start, and ceded the end.

| option | verdict |
|---|---|
| Refuse such a move | To be safe it must refuse a move of half at a third's use, and one of nine tenths at 5%. |
| Cede fewer addresses | The taker starves instead, as its new subscribers attach again. |
| Cede in stripes | Each home logs every block. 80 homes in 80 ranges would have 200,000. |
| Homes lend each other free addresses | It needs a count of loans that survives parcels, and a home with a lower prefix can take only unused ones. |
| **Cede a run that straddles the end of the used part** | Chosen. It splits one more block in each range, and no home's rules change. |

**Fix.** A giver reports the free part of its partly used blocks. `apply` writes that into the rehoming as `unused`, and so much of what the giver keeps lies after the ceded run. In the case above each home has 25 free.
A pool in which use is even divides fairly wherever it is cut.

**What is left.** One figure serves all of a giver's ranges, and assumes use from the start or even use. Otherwise the shares of free addresses are uneven, until the sessions that moved have ended.

**Cost.** A key in the layout, from level 5. Phones' files leave it out.

**Test.** `TestAGiverKeepsItsShareOfTheFreeAddresses`, `TestEveryStepKeepsOneAllocatorAndRisingPrefixes`.
