# Bug 341: a phone's own host route kept the machine from putting back its own

**Found by** a model that read the fix of [322](bug-322-phone-tunnels-its-own-datagrams.md), which caused it.

**How it showed.** The way to the nodes was a host route by one link, and the default route went by another, which did not lead there. The first link dropped for 2 s. Its script's `ip route add` then failed with "File exists", and the phone had no service for good.

**Cause.** The phone's route had metric 0, as the machine's did, and the kernel takes one route for each prefix and metric.

**Fix.** The phone's has the highest metric. The machine's goes in beside it and wins, and the phone then deletes its own. In the same case service is back at once.

**Cost.** None.

**Test.** `TestAPhoneThatCarriesEverythingKeepsItsOwnDatagramsOutOfItsTunnel` now adds the machine's route beside the phone's. It passed 20 of 20, four at a time.
