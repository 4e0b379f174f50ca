# Bug 1274: texts are lost with a cut-off core that never returns

Open in part. **Found by** a model that read the limits of 0.6.0 against its promises.

**How it shows.** A plane that is cut off saves a text, and is then abandoned. The text is neither delivered nor reported.

**Cause.** The plane has the only copy. A native phone kept its own only if the core said that it was cut off, which takes it 1.5 s to notice. A killed phone lost those too.

**Fix.** A native phone keeps a spare of each part. After 3 s it repeats the last, and drops them if the core still reaches the home. Otherwise its next core gets them. That needs no new message, and works with cores of 0.6.0. The model is `spec/keeping.pml`.
`baton phone` also stores the parts that only a cut-off core has, so they outlive a kill.

**Runs.** On real processes a phone sent a text just after its plane was cut off. It then moved to another plane, and the cut lasted. Before the fix nothing arrived. After it the text came once, with one record, three times of three. So it did in the control.

**Cost.** One more write at the core and at the home for each burst of texts.

**What is left, and why no fix is whole.** A cut-off core must acknowledge texts, which is promised. A standard UE forgets an SMS at its RP-ACK, and its edge is cut off with the core. A phone may never be switched on again. Nothing outside then has the text, or knows that there was one, so nothing can deliver or report it.

A phone also loses its spares if it stops, or loses its session, within those 3 s. Handing them in under a later session would deliver texts twice after a restore or a move to another realm, with no cut at all. And it drops them too soon if the core reaches the home, but is more than 3 s behind with its stream.

**Tests.** `TestATextOutlivesTheCutOffCoreThatSavedIt`, which without the fix printed "not within 2s: text 0 … is delivered", and `TestAKilledPhoneStillHasTheTextsThatACutOffCoreHasSaved`, which printed "it goes on with []". For what is left, `TestATextOutlivesItsPhoneAndTheCutOffCoreThatSavedIt`.

[A second reader](fourth-review-of-level-5.md) showed that `settleSpares` ignored how long an answer had waited in the socket, so a paused phone dropped its spare. It now counts that: `TestAnAnswerThatHasWaitedInTheSocketDropsNoSpare`. The review names fixes to try for native phones. See also [bug 1560](bug-1560-a-moved-phone-drops-the-only-copy.md).
