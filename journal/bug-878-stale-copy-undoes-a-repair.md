# Bug 878: running `apply` again undid a repair

**Found by** a model that tested growth from outside.

**How it showed.** A move of subscribers was interrupted, a site was lost, and `baton repair` moved its three nodes. `apply` was run again with the same copy, as `status` advised, and moved them back to the dead site.
The test below showed the same for destinations and for a gateway's address.

**Cause.** `apply` took every difference between a copy and the file in force for an edit. It overwrote the copy's `revision` without reading it.

| option | verdict |
|---|---|
| Refuse every copy of an earlier revision | An interrupted run has raised the revision itself, so none could be repeated. |
| Write each step's revision into the operator's copy | The copy may be read-only or under version control, and a kill can fall between the two writes. |
| Merge against the revision that the copy came from | It needs every old revision, and a rule for each list. Two edits that merge cleanly can be wrong together. An operator who applies an old copy in order to go back would be told "Nothing to change". |
| **Refuse a copy unless all changes since are its own** | Chosen. It never guesses, and the refusal lists what the copy would have done. |

**Fix.** `reshape/copies.go`. Before each step the directory records which copies are fresh for which settings, on both sides of the step. A copy is known by its path and its revision.
Credentials, the level and the layout are left out of the settings, since a copy cannot undo those. The check is in `Plan` and in `--at-once`, so it also covers `repair`, `credentials` and `finalise` in a directory whose last command was killed between its commit and its save.

**Cost.** One small synced file for each step. Somebody who kept one file at an old revision and applied it after other changes must now start from a fresh copy. Two tests did that. One now calls its move off with a fresh copy. The other overwrote a second operator's lease, and now demands the refusal.

**Test.** `TestAStaleCopyUndoesNoLaterChange`, `TestOfTwoDirectoriesOneGetsARevision`.
