# Bug 890: `partner_failing` kept its first reason

**Found by** a model that tested roaming from outside.

**How it showed.** One registration failed while a partner was down. The partner came back, and refused ten more with 401. `baton status` went on blaming the connection.

**Cause.** A failure was noted only if the partner had none, and the note lasted five minutes. The timer of a cleared note could also clear a later one early.

**Fix.** A failure replaces the reason and its timer. The node logs each new reason, so one stands for at least 100 ms. **Cost.** Up to ten log lines a second for a partner whose every failure reads differently.

**Test.** `TestTheWarningHasAPartnersLatestFailure`.
