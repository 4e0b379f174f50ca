# Bug 1564: a replaced SIM texts at a cut-off core

**Found by** a model that tried to break the latest fixes from outside. It showed in two runs of two on real processes, and not in the control.

**How it showed.** While its plane is cut off, a subscriber gets new keys and a new number. The old SIM sends a text 5 s later. After the cut it is delivered from the new number. With a deletion first, nothing is. 0.6.0 has it too.

**Cause.** Only a deletion notes its time ([bug 1545](bug-1545-a-text-from-after-a-deletion.md)). `Rekeyed` stops only sealed parts.

**Open.** No fix has been tried. The home could note the time and the former number here too.

**Test.** `TestNoTextGoesOutThatACoreSavedAfterItsSIMWasReplaced` is expected to fail.
