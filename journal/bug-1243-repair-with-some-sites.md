# Bug 1243: `repair` left nodes with no site on the lost machine

**Found by** a model that tested the operator's tools from outside.

**How it showed.** Two ground cores with no sites shared three machines with a third, which had been added with sites. One machine was lost. `repair site-3` moved only the third core's node, and exited 0.

**Cause.** The fix of [935](bug-935-no-sites-no-repair.md) gave up as soon as any ground node had a site.

**Fix.** A node with no site counts as at that of another on its machine.

**Cost.** None.

**Test.** `TestANodeWithNoSiteIsAtThatOfItsMachine`. The case that showed it was then right three times, and so was its control.
