# Bug 172: a revoked token went on working

**Found by** two models, trying public bug reports on Baton, and reviewing the guards.

**How it showed.** Root revoked a token in a `tokens.yaml` of mode 640, and the token then deleted a subscriber. Or a node's data disk hung, and the second change of tokens never took effect there. Or the file was cut short.

**Cause.** Four things. A file that was replaced lost its owner and group, so the nodes could no longer read it. A node that could not read the file kept the old list. The list was saved to the data disk under
the lock that every change needs. And `token revoke` assumed that a node of its own machine would read the file, whatever that node had answered.

**Fix.** `durable.Write` keeps owner and group. A node that cannot read the file answers 503 on all but the monitoring routes, until the file is mended or it is offered a later revision. An offer of the same
revision at first ended the doubt too, but planes have seen those, so it could be a recording. A list is in force before it is saved, and one goroutine saves it. `token revoke` names every running node that has not answered that it has the list.

**Cost.** A spoilt `tokens.yaml` now takes that node's API out of service, where it used to keep the last good list. A copy that is not atomic can do so for a second. Calls are not affected.

**Test.** `TestAReplacedFileKeepsItsOwnerAndGroup`, `TestANodeThatCannotReadItsTokensTakesThemOnlyForMonitoring` and `TestRevocationsTakeEffectWhileTheDiskHangs`.
`TestARevokedTokenStopsWorking` had asserted the old rule for a bad file; the second test replaces that part.
