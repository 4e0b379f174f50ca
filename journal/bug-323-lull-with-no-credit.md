# Bug 323: a call with no credit waited for a frame that could not come

**Found by** a model that reran the case of [126](bug-126-last-credit-in-a-move.md). It missed its bound on the gap in every run, with 141 ms against 40, and nobody had traced that.

**How it showed.** With no fault, a few of 360 prepaid calls were silent for 161 ms before their phones said that the credit had run out. All of them left their core 151 ms after their last frame.

**Cause.** A call that has its ticket leaves just behind its next frame, and waits up to 150 ms for one. The credit ended first, so none came. The phone asked its source for the `Status` with which it tells its user,
but a source that has released answers only with the release.

**Fix.** A phone that is out of credit uses its ticket at once, and the target's first answer tells the user. The case's greatest gap is now 17 to 21 ms, in three runs.

| other way | why not |
|---|---|
| Tell the user without a core's answer | The checkers take each such event as proof of who the owner is. It would need an event of its own. |
| Have a source that has released send a `Status` | That is also how a phone learns that it has arrived, so a late one could be taken for that. |

**Cost.** A phone that is only short for a moment, until open bytes come back, moves without hiding the move between two frames.

**Test.** `TestAPhoneWhoseCreditEndsAsItIsReleasedSaysSoAtOnce` ends the credit at each point round the release. Without the fix its user waits up to 71 ms in the simulation, and with it 20.
126's test looked every 50 ms. It now shares this script, which looks every millisecond and allows 40.
Its first form counted the call's set-up as silence, and so failed at every balance. It now begins to look once frames arrive.
