# Bug 1543: a delivered text came again after its sender moved to another home

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** A phone sent a text during a cut of 6 s, and it was delivered. Later the phone was killed or stopped, and its subscriber was created at another home. The text came again, and was billed again.

**Cause.** A phone kept such a part for as long as it stayed at that core, and handed it to any later session. The fix of [bug 1274](bug-1274-texts-lost-with-a-core.md) had extended that to a killed phone.

**Fix.** It asks its core again, ever more slowly, and drops its copies once the cut is over. It hands none to a session in another realm, or under the file of a restored federation.

**Cost.** About ten repeats at a core that is cut off for half an hour, for each phone that has sent a text.

**Tests.** `TestAPhoneDropsItsCopyOnceItsCoreIsBack`, which without the fix printed "not within 6s: the phone keeps no part", and `TestASavedPartGoesToNoOtherHome`, which printed "it has 2 parts to hand in".

**Runs.** Its case was right three times on real processes, and so was its control. So was its form with a restore.

The copy that the phone drops may be the only one, so it reports that: [bug 1560](bug-1560-a-moved-phone-drops-the-only-copy.md).
