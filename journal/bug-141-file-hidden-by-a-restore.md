# Bug 141: a restore left an export's last file hidden for good

**Found by.** Two models, testing the clients and the operator's tools.

**How it showed.** `export` was killed after the home had moved its cursor. After a backup and a restore the next run exited 0, and all 4 records lay in a
`.ready` file that nobody takes. The backup no longer had them.

**Cause.** A run finished only the hidden files of the ledgers that it knew, and a restore renames every ledger.

**Fix.** A round first gives their names to whole files of ledgers that the federation does not have, and removes partial ones. It cannot tell whether the old
cursor had moved; if not, `billing recover` prints the same records, which billing skips by id as it must anyway. An empty `.due` file stays behind, so that a
federation which merely shares the directory moves its cursor and writes nothing twice.

**Tried or weighed, and left.** Naming the file before the cursor moves needs no recovery at all. But a visible file could then be written again by a
`--take-over` elsewhere, and a cursor that has gone back could not be told from one not yet moved.

**Test.** `TestARestoreLeavesNoRecordInAHiddenFile`, in internal/operator/charging, which crashes at every step.
