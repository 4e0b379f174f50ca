# Bug 1227: an idle UE was never told of an end that came during a cut of N2

**Found by** two models that tested the edges from outside, and by `TestGNBSeeds`.

**How it showed.** Cut N2 for 15 s, and bar or delete an idle UE meanwhile. 43 s after its gNB was back it still held itself registered.

**Cause.** Its four pages were spent in 8 s on a dead association, and the edge then forgot it. The simulation found the same root in four seeds of 1,200: a UE answered its page, the refusal was lost with a gNB or a restart, and it went back to sleep.

**Fix.** An edge keeps the name of each UE that has not confirmed its end, in the list that [bug 997](bug-997-silent-ues-after-an-edges-reboot.md) brought. It pages those through every edge at doubling intervals for an hour, and anew at each NG Setup. A first try dropped a name once its UE had answered, which is what those seeds caught. Such a UE is now paged twice more.

**Cost.** Nine more pages at every edge for a UE that is off when it is barred, or has registered elsewhere. They share 2,000 a second.

**Test.** `TestAnIdleUELearnsOfItsEndAfterACutOfN2`.

**Bug 1228** had the same cause. A restarted edge sent a connected UE its Deregistration Request before the gNB had set up, and then forgot it.
Its test is `TestAConnectedUEIsToldOfAnEndThatCameBeforeItsGNBHadSetUpAgain`. Without the search it prints "not within 5s: the UE has a new session".
