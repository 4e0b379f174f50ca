# Bug 179: a scan of the pools filled a gateway's memory

**Found by** a model reviewing the guards.

**How it showed.** One datagram to each of a million unused addresses grew a gateway by 500 MB.

**Cause.** The packets that wait for an unknown receiver were bounded, but the entry that each address gets was not, and it was kept for an hour.

**Fix.** A new address is charged to the same budget as the packets. One that nobody has answered for is forgotten with them, after 2 s. Nothing was ever sent under its origin, so that is safe.

**Cost.** A gateway learns at most 53,000 new addresses a second from the data network. A scan above that delays the first packet to an idle phone, as a flood of large packets already did.

**Test.** `TestAScanOfThePoolsLeavesNothingBehind`.
