# Bug 4023: "All is well" while UEs had no service

**Found by** a model that tried the console as an operator would.

**How it showed.** With every gNB lost, or at an edge that had come back empty, `baton status` exited 0, the console was green, and no alert fired.

**Cause.** `status` and the console each judged an edge in code of their own. Both took an absent gNB for one that was yet to be set up, and the edge did not say what it had forgotten.

**Fix.** The API judges each edge once, and both show its `troubles`. An edge now reports the gNBs that it has had and lost, the UEs that it has forgotten and not yet heard, and whether its own machine is at fault. The alert `BatonEdgeImpaired` goes by the same judgement. A pair's troubles have the pair's name.

A lost gNB is a trouble only while its edge has UEs. Calling every absent gNB one would have made `status` fail from `baton init` until the last mast was built.

**Cost.** Three fields of level 7. Before `finalise`, only an edge that has UEs and no gNB at all is noticed.

**What the fix broke (4262).** A model tester moved the UEs to another edge during the reboot. They never answered under their old names, so the alert fired for an hour while they were served. A UE now counts only until its sixth page since a gNB set up, or while the edge has no gNB: `TestAForgottenUEThatNeverAnswersSoonCountsNoMore`.

**Left.** The console's tile of drops counts what anchors saw in a minute, and its list has the histories of 15 minutes, so they can differ. A takeover forgets which of the UEs that are being paged were forgotten.

**Tests.** `TestStatusNamesALostGNBAndAnEdgeThatHasForgottenItsUEs`, `TestALostGNBAndForgottenUEsAreProblems`.
