# Bug 1481: an edge's death left more than 600 ms unbilled

**Found by** the audit's `edges`, at seed 34, while a model traced [bug 1316](bug-1316-untraced-with-standard-ues.md).

**How it showed.** A UE took 954 bytes, and 604 ms later its edge lost its memory. They were never billed.

**Cause.** An edge reported a count 600 ms after it changed, which is the whole of the promised bound. A late turn went beyond it, and so did a packet that was unproven at one report and waited for the next.

**Fix.** An edge reports after 500 ms. Native phones, whose bound is a second, keep 600.

**Cost.** A fifth more reports from a UE in a call.

**Test.** `TestAnEdgeThatDiesWithItsMachineLeavesAtMost600msUnbilled`, with a turn that is 60 ms long. It printed "is billed [0 0], for 0 up and 88 down".
