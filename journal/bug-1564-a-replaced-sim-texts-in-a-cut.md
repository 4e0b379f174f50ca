# Bug 1564: a replaced SIM texts at a cut-off core

**Found by** a model that tried to break the latest fixes from outside. It showed in two runs of two on real processes, and not in the control.

**How it showed.** While its plane is cut off, a subscriber gets new keys and a new number. The old SIM sends a text 5 s later. After the cut it is delivered from the new number. With a deletion first, nothing is. 0.6.0 has it too.

**Cause.** Only a deletion notes its time ([bug 1545](bug-1545-a-text-from-after-a-deletion.md)). `Rekeyed` stops only sealed parts.

**Fix.** The home notes the session and the time of a subscriber's last 16 replacements. A text of such a session that its core has dated later is reported as `barred`, and not billed. An earlier one goes out from the present number.

**Cost.** The core's clock decides, as after a deletion (bug 1476). Level 5.

**Test.** `TestNoTextGoesOutThatACoreSavedAfterItsSIMWasReplaced`.
