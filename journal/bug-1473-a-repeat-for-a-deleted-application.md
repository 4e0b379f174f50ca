# Bug 1473: a keyed text's repeat got 404 once its application was deleted

**Found by** a model that tested the clients from outside, as a lead, and shown by the model that fixed it.

**How it showed.** An administrator's token saved a text under a key. The application was deleted. The repeat got 404, though the text had gone out.

**Cause.** The node looked the application up before it asked the home, which has the first answer.

**Fix.** That of [bug 1122](bug-1122-repeat-of-a-saved-text-refused.md): the home gives the refusal, unless it has saved the request.

**Runs.** On real processes the case showed before the fix, and was right three times after it. So was its control.

**Cost.** None. Level 5.

**Test.** `TestTheHomeDecidesARepeatForADeletedApplication`. Without the fix it printed "the home is not asked whether it has saved the request".
