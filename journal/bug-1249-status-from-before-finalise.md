# Bug 1249: `status` said that a finalised federation could go back

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One operator finalised. In another's directory, which had not been pulled, `status` said "still at level 4, so it can go back".

**Cause.** It took the level from the directory's file, as the commands of bug 988 took their nodes.

**Fix.** Where the directory's file would leave an upgrade unfinished, `status` asks for the file in force.

**Cost.** One more request to each ground node, during an upgrade.

**Test.** `TestARestoreFinalisesNoUpgradeAndUndoesNone`.
