# Bug 1272: a restarted phone overtook its own texts

**Found by** a model that read what the fixes had added to the limits. For a killed phone it was a stated limit of 0.6.0. The fix of [bug 966](bug-966-old-directory-swallows-texts.md) had widened that to every restart.

**How it showed.** In the simulation, a plane saves a text just as it is cut off. The phone is restarted under another plane, and its next text is delivered first.

**Cause.** Each start began a new run, and a home ordered each run by itself.

**Fix.** A run's name says which part it follows, and its first part waits for that one as any part waits for the one before. `baton phone` stores the ID of its last saved part before it says that a text is saved. A home does not wait if it no longer has the session in which that part was saved, as after a restore. The model is `spec/runs.pml`.

| option | verdict |
|---|---|
| Go on with the old run | Bug 966, and a nonce used twice. |
| A new field or message | A phone cannot tell whether its core knows it: its file states level 4 for ever. |
| Hand the last parts in again at each start | They would be delivered again after a restore. |
| Hold every new run until the sender's former cores have been heard | One dead plane would hold the first text of everybody whom it had served, for two hours. |
| **36 bits of the run's name** | Chosen. 0.6.0 draws only odd names, and treats an even one like any other. |

**Cost.** One file is synced for each text, or each burst. A run has 27 random bits, so two starts from the very same state share one with a chance of 1 in 134 million. A killed phone no longer has the text that a cut-off core holds, so its next ones wait for that core, for up to two hours. Level 5.

**Tests.** `TestANewRunWaitsForThePartThatItFollows`, `TestANewRunWaitsTwoHoursForAPartWhichIsThenReported`, `TestANewRunWaitsForNoPartThatCannotCome`, `TestAKilledPhonesNextTextFollowsTheLastThatWasSaved`, and a case of `TestTexts`.
