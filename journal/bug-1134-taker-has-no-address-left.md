# Bug 1134: after a move, the taker had no address left

**Found by** a model that tried to break recent fixes from outside.

**How it showed.** The middle 100 of 200 addresses were fixed. A move of half the subscribers ceded just those, and 8 of 12 phones could not attach.

**Cause.** The fix of [bug 936](bug-936-giver-has-no-address-left.md) counted the free addresses, and supposed that all were at the end.

**Fix.** The giver measures the free runs at both ends of its blocks, and the ceded run straddles the edge of the longer. Each home gets at least its share of that run. Here the taker has 25 free.

**What is left.** Free addresses between used ones may still divide unevenly, and one figure serves all of a giver's blocks. With both ends of a pool in use, one home can get none: `TestACessionOfHalfHasSomeOfTheFreeAddressesBetweenUsedOnes`. The giver would have to search for the cut, knowing the share that it is to cede. That has not been tried.

**Cost.** A home's status reads the free ends of its bitmaps.

**Test.** `TestACessionStraddlesAnEdgeOfTheAddressesInUse`.
