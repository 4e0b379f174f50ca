# Bug 85: the console lost a payment, opened the wrong row and misread `1,5`

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** Signing out dropped an unanswered top-up. A double click on a search result opened another subscriber, with Bar and Top up live. `1,5` added 15 MB.

**Cause.** Unanswered top-ups were dropped with the token, a double click's second click met the row that had moved under the pointer, and a box for numbers drops a comma as it is typed.

**Fix.** The browser lists unanswered top-ups apart from the token, and an administrator sends them again: see [top-ups-once.md](top-ups-once.md). The row under the pointer opens, and `1,5` is refused. Neither its cost nor any failed try was recorded. Bug 159 was more of this kind.

**Test.** `TestAnUnansweredTopUpOutlastsSigningOut`, `TestADoubleClickOpensTheSubscriberUnderIt`, `TestAnAmountIsAddedAsTypedAndToWhomItWasTypedFor`.
