# Bug 1223: while any home was down, one `submit_sm` stopped an SMPP inbox

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A home that held neither party was down. A text from a number of the application's pattern got no answer, and no connection was sent anything for the 30 s that were watched.

**Cause.** Since the fix of bug 918 such a text needs every home. The server repeated the 503 for five minutes, and every page of the inbox waited for every batch that was being saved.

**Fix.** That 503 names the senders that could not be checked. Unless an earlier attempt may have saved the batch, the server refuses their texts with 0x14, and sends the others. A page waits only if it has a report whose id is above the last that was given before the batch began.

**Runs.** Its case was right three times on real processes, and so was its control.

**Cost.** A text from such a number is refused, and not repeated, once a home has been silent for as long as the API waits.

**Tests.** `TestASlowSubmitHoldsUpNoText`, `TestOnlyATextWhoseSenderCannotBeCheckedIsRefusedForNow`, `TestAnUncheckedSenderEndsARequestUnlessAnEarlierAttemptMayHaveSavedIt`.
