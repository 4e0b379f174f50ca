# Bug 1501: another shard's download ended two calls on a link with room

**Found by** the simulation, once changes to messages had dealt its seeds anew. `TestADownloadEndsNoCall` failed in 1 run of 40.

**Cause.** A replica with six calls thinned three. The download yielded, and the link delivered 6.0 to 6.5 calls' worth while it drained. That counted as thinning's help, since only a sixth to spare showed that another sender had yielded.
The link's mean room still stood at 4.9 when the shortage had lasted for 800 ms, so two calls were ended.

**Fix.** With calls thinned, a draining link that delivers enough for them all ends the trial.

**Failed try.** The same with no call thinned. A link that was nearly full then put off the proof against later calls, and `TestASiblingsProofLetsOlderCallsBeThinned` failed.

**Cost.** One measure that is too high can put off a thin link's limit by 2 s. Its newest calls stay thinned meanwhile.

**Test.** `TestALinkThatDeliversAllOfItsCallsWhileItDrainsEndsNone` printed "only 267 were kept", of 300.
