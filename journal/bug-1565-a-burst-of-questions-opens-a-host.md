# Bug 1565: one burst of DNS questions opens every port to the server's address

**Found by** a model that tried to break the latest fixes from outside. It showed in two runs of two on real processes, and not in the control.

**How it showed.** A prepaid phone asks 2,400 questions in a burst, and is idle for 65 s. Packets from that server's address to a port that it never used then spend all its 5 MB. After 200 questions they spend 1 MB. [A second reader](fourth-review-of-level-5.md) found it too. 0.6.0 answers every host whole.

**Cause.** The fix of [bug 1541](bug-1540-what-answering-by-port-broke.md) answers a host whole when its questions no longer fit. Nothing ends that, and the forger's packets refresh it.

**Open.** No fix has been tried. A host that was answered whole for want of room could lapse.

**Test.** `TestABurstOfQuestionsOpensNoHostForGood` is expected to fail.
