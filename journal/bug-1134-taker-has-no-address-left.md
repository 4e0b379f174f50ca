# Bug 1134: after a move, the taker had no address left

**Found by** a model that tried to break recent fixes from outside.

**How it showed.** The middle 100 of 200 addresses were fixed. A move of half the subscribers ceded just those, and 8 of 12 phones could not attach.

**Cause.** The fix of [bug 936](bug-936-giver-has-no-address-left.md) counted the free addresses, and supposed that all were at the end.

**A first fix** had the ceded run straddle the edge of the longer free end. With both ends of a pool in use, one home still got none.

**Fix.** A home's status lists 64 of its free addresses, evenly spread. `apply` tries 4,096 places for the run, with the very function that cuts the blocks, and takes one that gives the taker its share of those.
The run may now wrap around the giver's addresses. Otherwise a share of over half would always have the middle. A later taker in the round is placed in what the earlier ones left.

**Cost.** A status reads the whole of the home's bitmaps, and has 64 more addresses. A share is right to about one part in 64.

**Runs.** The finder's script was right three times, and so were its control and the case of bug 936.

**Test.** `TestEachHomeGetsItsShareOfTheFreeAddressesWhereverTheyLie` has seven patterns and two to four homes. It replaces two tests of the first fix's figure, and judges the blocks themselves.
With that fix it printed, among others, `with the second quarter free, 3.0 of 2 homes has 0, and its share is 125`.
