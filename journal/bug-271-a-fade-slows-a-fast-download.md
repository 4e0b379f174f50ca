# Bug 271: one fade slowed a fast download for 100 s

**Found by** a model that reviewed the fix of [bug 163](bug-163-honest-phone-slowed.md), with real processes. The model that fixed [bug 253](bug-253-downed-phone-slowed.md) had worked it out at the same time.

**How it showed.** A phone with a fast download lost its radio once, and was then held to 256 kbit/s as a liar.

**Cause.** A fast download may have 8 MiB in flight, and one fade loses all of it. That was twice what a replica tolerated, and the excess took 100 s to work off.

**Fix.** The tolerance includes what may be in flight, and only 128 kB of an excess is remembered. The home's limit still bounds a liar.

**Cost.** A liar can deny up to 8 MiB more at one replica before that slows it.

**Test.** `TestFadesInAFastDownloadSlowItForSecondsAtMost`.
