# Bug 1117: a repeated last segment still spliced texts

**Found by** a model that tried to break the fixes of texts on real processes.

**How it showed.** The next text began like the last. The last came twice, and every later one had the ending before its own.

**Cause.** A suspect segment could complete a copy of its text.

**Fix.** It completes none. A true second copy that comes out of order is reported as incomplete.

**Test.** `TestARepeatedSegmentSplicesNoTexts`.

**Since then.** [One rule](joining-segments.md) has replaced this fix, and passes its test.
