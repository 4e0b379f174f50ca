# Counts were acknowledged and thrown away after a move to another home

**Found by** a model testing owners and bills, and one checking a record under load.

**How it showed.** A subscriber moved to another home during a fade of 5 s. 175 kB a phone went unbilled, though the phone was told that they were saved.

**Cause.** The phone reported its old session's counts to the new core, which has no warrant for the old home and dropped them.

**Fix.** It came with the work on moves between homes, before this one was reported: a phone keeps the counts of a former home apart, and hands them in as late reports under the old session's key (`phone/former.go`). No further change was needed. The case that showed it now bills to the byte.

**Cost.** None.

**Test.** `TestASubscriberThatMovesToAnotherHomeIsBilledOnceAndWhole`.
