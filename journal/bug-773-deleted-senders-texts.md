# Bug 773: a deleted sender's texts went out under the next with its IMSI

**Found by** [reading](review-of-rehoming-and-texts.md). The test showed more than was suspected. A part that waited, and one that came later from a cut-off core, were sent under the new subscriber's number, and billed to it. Half of an old text was joined to half of a new one.

**Fix.** A deletion notes the subscriber's last session. A part from that one or an earlier keeps only its place in the count. Dropping the count too would be simpler, but the same phone may go on under the new subscriber, and its next text would wait for two hours.

That wait did strike a subscriber who went to another realm and came back, since the first home still had its old count. A deletion now marks the count as outdated, as a restore does: `TestASenderThatReturnsToARealmDoesNotWaitForWhatItSentElsewhere`.

A first version also noted deletions below level 4, which no snapshot holds. `TestAnOldHistoryIsUpgradedAlikeWhereverItEnds` caught that.

**Test.** `TestNoTextOfADeletedSenderGoesOutUnderTheNextWithItsIMSI`.
