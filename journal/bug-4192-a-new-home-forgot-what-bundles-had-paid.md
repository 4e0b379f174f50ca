# Bug 4192: a new home forgot what a subscriber's bundles had paid

**Found by** a model that read the code of rehoming. A test of two homes' states showed it.

**How it showed.** A count from before a second bundle's sale came after a later one, which had used up the first bundle. It should have taken that one's place. At a new home it took lasting credit instead, or made a debt, and left the second bundle whole.

**Cause.** The taker stored a parcel's payments only if it also had something that had ended.

**Fix.** From level 7 it stores either.

**Test.** `TestALateCountTakesItsBundleAtANewHomeToo`.
