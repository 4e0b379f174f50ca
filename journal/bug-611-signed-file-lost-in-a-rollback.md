# Bug 611: a rollback lost the signed federation file

**Found by** listing the stored formats that had changed, and asking of each what the previous release does with it.

`federation.signed` was written as a list of documents at every level. The previous release finds no revision in that, and so has none to pass on.
A node that had missed a revision would not get it from peers that had been rolled back, until the next `baton apply`. That revision may be a revocation.

**Fix.** Below level 4 the file has the old fields too. The previous release passes over the list.

**Test.** `TestThePreviousReleaseCanPassOnARevisionThatWasKeptBeforeFinalising` reads the file as that release does. It does not run that release.
