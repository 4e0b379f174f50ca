# Bug 231: a request that 0.4.0 had answered ran again after the upgrade

**Found by** a model testing the operator's tools.

**How it showed.** An unbar and a new balance were answered by 0.4.0, and repeated with their keys after the upgrade. They undid a bar and a top-up.

**Cause.** The fix of bug 114 names a batch by its parts. The old answer was still there, under a name that nobody looked for.

**Fix.** A shard also looks for the name that 0.4.0 would have given the part, and answers 503 if it has it. A request that 0.4.0 itself would not have recognised (bug 114) is still taken as new.

**A first try** left out the place in the batch with which 0.4.0 ended a key. Its unit test made the same mistake and passed; the case, on the two real programs, did not.

**Other ways.** To count all that 0.4.0 did as forgotten would have refused every key without an age for 10 minutes after the upgrade.

**Cost.** One more hash for a single change with a key, and up to 33 for a part of a batch.

**Test.** `TestWhatTheLastReleaseAnsweredIsNotDoneAgain`.
