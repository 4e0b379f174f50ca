# Bug 123: an empty node behind a thin link never recovered

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** It could not copy 26 MB over 3 Mbit/s, or over 20 with short dropouts.

**Cause.** After 500 ms it asked again for all 16 pieces. The repeats queued behind the originals, and it started over.

**Fix.** It asks again only when a marker sent through the same queue proves a loss. Some entries still cross the link twice. See [thin-copies.md](thin-copies.md) for the options and figures. Other long transfers were bug 185.

**Test.** `TestAnEmptyReplicaBehindAThinLinkCopiesEachByteOnce`.
