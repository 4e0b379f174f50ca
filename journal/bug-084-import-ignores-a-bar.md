# Bug 84: an import passed over a bar and a balance

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A file with `barred` and `balance_bytes` was imported for a subscriber that existed. The answer was "unchanged", and it stayed unbarred and postpaid.

**Cause.** Those fields were used only for a new subscriber.

**Fix.** A row that differs is refused, and `--bar-and-balance` chooses. An export of a live federation now needs that flag to be imported again. See [operators-changes-once.md](operators-changes-once.md) for why they are not simply applied.

**Test.** `TestARequestIsAppliedAsWrittenOrRefused`.
