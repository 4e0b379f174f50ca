# Bug 1565: one burst of DNS questions opens every port to the server's address

**Found by** a model that tried to break the latest fixes from outside. It showed in two runs of two on real processes, and not in the control.

**How it showed.** A prepaid phone asks 2,400 questions in a burst, and is idle for 65 s. Packets from that server's address to a port that it never used then spend all its 5 MB. After 200 questions they spend 1 MB. [A second reader](fourth-review-of-level-5.md) found it too. 0.6.0 answers every host whole.

**Cause.** The fix of [bug 1541](bug-1540-what-answering-by-port-broke.md) answers a host whole when its questions no longer fit. Nothing ends that, and the forger's packets refresh it.

**Fix.** Such a host is kept apart from those that the phone has answered, with a deadline one minute after the last of its ports was forgotten. Its own packets do not put that off. It is on the phone's list of guests for just as long.

A first patch had only the deadline, and left two holes that reading showed:

- The deadline, the age of the table and the open questions stayed behind in a handover. At the next edge the replies to a burst would have counted as a stranger's. And each move began the questions' 20 s anew, so a UE that moved more often than that never closed a port. All three now travel with the UE.
- The list of guests lacked the host, so after a flood a replica would have dropped the replies that the phone was waiting for.

**Cost.** Three bytes or more in the state of a UE that has sent anything, and one more search of a map for each packet from a stranger.

**Test.** `TestABurstOfQuestionsOpensItsHostForAMinuteOnly`, with and without a move each second.
