# Bug 1544: a moved sender's text was delivered by both its homes

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** A phone saved a text at a cut-off plane, and was stopped. Its subscriber was deleted, and created at another home. The phone handed that one its copy, and after the cut the old home delivered the plane's.

**Cause.** The fix of [bug 1275](bug-1275-texts-lost-with-their-sender.md) sends the plane's copy, and neither home knows the other's runs.

**Fix.** That of [bug 1543](bug-1543-a-kept-text-goes-to-another-home.md).

**What is left (open).** A phone of 0.6.0 still does it: `TestAnOldPhonesTextIsNotDeliveredByTwoRealms`. So does any phone that keeps a copy into a restored federation whose file it lacks. Such a part does not say that it was saved before, and the old home cannot know whether the phone has a copy. Dropping the plane's, as before, lost the texts of every standard UE and of every phone that stayed off, which was worse.

**Runs.** Its case was right three times on real processes, and so was its control.
