# Bug 580: a large federation file is not passed on, and nobody is told

**Found by** reading. A file may have 2 MiB, but nodes pushed it in an operator's request, which may have 1,400 KiB. The refusal was thrown away, on the ground that the next round would show the outcome.
A shard that had missed such a revision never got it.

**Fix.** From level 4 on, processes [pull the file](pulling-the-file.md), deflated, in a message of its own. Below that the refusal raises `file_not_passed`.

**Test.** `TestAMachineNeedsNothingAfterItsBundle`. The warning has no test.
