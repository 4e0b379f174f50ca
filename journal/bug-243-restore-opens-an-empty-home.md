# Bug 243: `restore` opened an empty home, and said that it had restored everybody

**Found by.** A model testing the operator's tools.

**How it showed.** A federation that was once restored lost every disk of one home, which started closed again. `restore` exited 0 with "Restored 8
subscribers", and 4 were missing.

**Cause.** Any open home was taken for proof that the closed ones were loaded. With every home lost, the old backup would have been loaded again under the old
margins and generation.

**Fix.** A closed home says whether a load has reached it. `restore` also leaves a file in the federation's directory before it opens any. Once a home is open
or that file is there, a home that was never loaded is refused by name.

**Tried or weighed, and left.** Loading just that home would issue its SQNs and record ids again.

**Cost.** If every home is lost and `restore` runs from another directory than before, nothing knows of the first.

**Test.** `TestAHomeThatIsLostAfterARestoreIsNotRestoredAgain`, in test/operator.
