# Bug 1320: second legs stayed on a thin relay until its link overflowed

**Found by** a model that traced why `TestAStormOntoThinLinksHurtsNoSettledCall` had begun to fail, with each link's load and each sender's view printed every 100 ms.

**How it showed.** Other planes relay their second legs through the thin target. A storm's first calls made a queue there, and most senders left. One had seen the queue drain without its doing, and so took it for a busy host's [transient queue](peak-with-recorders.md). A second later all returned, just as the storm was filling the link. That sender then ignored a queue that grew for 500 ms, and two settled calls lost 10 frames each.

**Fix.** A queue that builds up on a detour, while the primary has none, is never transient. And leg 1 keeps off an alternate that has had a long queue for 5 s, where it came back after about one.

**Cost.** For those 5 s both legs share the primary, so a cut of it is heard. A relay whose host is busy is now left too.

**Tests.** `TestLegOneLeavesARelayWhoseLastQueueSeemedTransient` and `TestLegOneReturnsToARestedAlternateByDegrees`, which draw nothing by chance. [Bug 1043](bug-1043-thin-links-still-overflow.md) has the storm's figures.
