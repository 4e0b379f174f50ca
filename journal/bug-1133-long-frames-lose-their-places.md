# Bug 1133: calls with 60 ms frames were ended, though they fitted

**Found by** a model that tried to break recent fixes from outside.

**How it showed.** 30 calls that took 48% of a stated feeder were handed over together, and 3 or 4 lost their places.

**Cause.** The fix of bug 928 took each for 50 packets a second of its first packet's size, which was three times its rate.

**Fix.** A call with packets of over 96 bytes counts as a usual one for 100 ms, and then by the pace that it has shown, up to 50 a second. Waiting for the first full measure would have overfilled a link with G.711 calls for a second.

**Cost.** 32 bytes for each call. One that is too large keeps its place 100 ms longer.

**Test.** `TestCallsWithLongFramesKeepTheirPlaces`.
