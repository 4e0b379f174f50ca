# Bug 1472: a text with its own reference was held or failed after a break

**Found by** the model that wrote [the present way of joining](joining-segments.md), which caused it, in a random test of a client like Kannel.

**How it showed.** A1 A2 came before a break, and A1 A3 A2 after it. The text was reported as `incomplete`.

**Cause.** The second A1 was also read as the start of another text that began alike. That reading made the same text of other copies, so the two did not agree.

**Fix.** Such a reading lasts only while its segments come in order. A text with its own reference is now delivered as its last segment comes, whatever is repeated.

**Cost.** None.

**Test.** `TestATextWithItsOwnReferenceIsDeliveredAsSoonAsItIsWhole`. Without the fix it printed "in seed 16, text 1 has the segments 111, and [] are delivered".
