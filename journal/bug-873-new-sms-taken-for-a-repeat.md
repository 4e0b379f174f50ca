# Bug 873: a new SMS was taken for a repeat

**Found by** a model that tested the edges from outside.

**How it showed.** A sensor that begins its TP-MR anew sent "ALARM" twice. The second was acknowledged and dropped. A true repeat came twice if another SMS lay between.

**Cause.** The edge took any SMS with the last one's digest for a repeat. The home knew one digest for each run, with no time, and took any later SMS for the original of one that had come with TP-RD.

**Fix.** Without TP-RD, the edge sees a repeat only while the first is unanswered, or in the same CP transaction before the UE has confirmed the answer. The home keeps a UE's last 16 digests with their epochs and times. TP-RD matches one within two hours, and an original must have been sent before its repeat.

Sixteen alone were too few. Seeds 57 and 96 of 400 of `TestTextingUESeeds` doubled a text, whose SIM had sent more than that in another run. So the last of each run is kept too. Forgetting them at a deletion doubled a text in 8 seeds of 1,000, whose UE went on under the next subscriber.

The home's own clock of steps could not give the two hours: it stands while nothing waits. A new SMS whose first try is lost, and which has the TP-MR and the content of a recent one, is a repeat by every sign that the standard has.

**Cost.** Up to 1 kB at the home for each UE that has sent SMS. Level 5.

**Tests.** `TestANewSMSLikeAnEarlierOneIsDelivered`, `TestARepeatIsKnownBehindAnotherSMSAndAcrossAnUpgrade`, `TestSMS`.
