# Bug 4254: a partner that failed every roamer raised no warning

**Found by** a model tester of clients and connectors, with a partner's AUSF that answered `AV_GENERATION_PROBLEM` or `CONTEXT_NOT_FOUND` to everything.

**Cause.** Both were taken for passing trouble with one SIM, however long they lasted. A test demanded that.

**Fix.** They raise `partner_failing`, as any other failure does. The next roamer that registers clears it.

**Cost.** One such answer shows as a warning until then.

**Test.** `TestOnlyWhatAnOperatorMustMendRaisesAWarning`.
