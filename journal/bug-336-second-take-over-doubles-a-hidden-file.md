# Bug 336: after a second take-over, the old directory showed records that the new one had

**Found by** a model that read the fix of [320](bug-320-take-over-leaves-the-old-store-running.md).

**How it showed.** An export was killed with a hidden file. Another place took over, and did so again. The old one was run once more, and showed its file (3 of 3). So did one that moved billing back at its second try.

**Cause.** The home kept only where the latest take-over had found the cursor, and the directory did not know under which tenure it had written the file.

**Fix.** A cursor keeps its last 32 take-overs, and a directory notes the tenure of each ledger's files. A hidden file is settled by the first take-over after that tenure, the directory's own included.
If the home no longer has that one, the export names the file and stops.

**Cost.** One more hidden file for each ledger, in a directory that has taken over.

**Tests.** `TestAHiddenFileIsSettledByTheTakeOverThatFollowedIt`, `TestAStoreThatTakesOverFromItselfLosesNoHiddenFile` and `TestAHiddenFileOfLongAgoIsNamed`. spec/tenures.pml had one take-over, and now has two.
