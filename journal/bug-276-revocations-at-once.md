# Bug 276: revocations at the same time were refused

**Found by** a model that followed a reviewer's lead.

**How it showed.** Of eight `baton token revoke` at once in one directory, three exited 2, called the file out of date, and left their tokens working.

**Cause.** A command read the file and then asked the nodes, which had meanwhile taken another command's edit of the same file. Its offer could be overtaken in the same way.

**Fix.** If a check or an offer fails at some node, and the file has changed since it was read, the command tries again with the new one. A lock around the whole command would make a revocation wait for another's dead nodes.

**Cost.** One more reading of the file after a failure.

**Test.** `TestRevocationsAtTheSameTimeAllHold`. Two `credentials revoke` at once are another case: one is refused by name, as any two changes of the federation file are.
