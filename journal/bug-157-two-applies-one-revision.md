# Bug 157: two `apply` commands gave one revision to two files

**Found by** a model testing the manual's own caveats.

**How it showed.** Two operators applied at once, each from a copy of the directory. The nodes ended with two files of one revision, and all was well.

**Cause.** The only lock was on the directory, and a node passes over an offer of the revision that it has.

**Fix.** Before it enrols or saves anything, a command claims the revision at every ground node that answers, in file order, and stops at the first refusal. A node refuses a revision that it has, and any other writer for 30 s or until the claimed revision arrives. The writer is a machine and a directory, so a killed command can be run again at once.

`add-plane` also published whatever had been edited by hand, unchecked. It now refuses a file that is not the one in force. And `FileInForce` believed the first node to answer; it now takes the latest revision.

**Other ways.** Using the offers themselves as the claim fails twice: the first node may be one that the file dismisses, and the loser has saved its file by then, where nodes may read it. An entry in a home's log would make a revocation wait for that home.

**Cost.** One more round of requests for each step, and 2 s more while a ground node does not answer. Two operators who reach no ground node in common are not kept apart.

**Test.** `TestARevisionIsKeptForOneWriter`, `TestOfTwoDirectoriesOneGetsARevision`, `TestAddPlanePublishesNoUncheckedEdit`.
