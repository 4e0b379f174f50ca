# Bug 1600: new credit does not pay for all that follows an overdraft

**Found by** the model that checked a record of the core.

**How it showed.** In 4 rounds of 828, an exhausted `--slow-prepaid` subscriber got credit, and began to send 1.5 s later. 1,800 to 153,000 bytes were billed, and not drawn from the credit.

**Cause,** by reading. After an overdraft the home charges only the new credit's counts. Bytes that the next core reports first have no date, and pass for the overdraft's.

**A try** is [a patch](paths/note-a-rise-with-new-credit.patch). It is not applied.

**Fix.** [Rating versions](rating-versions.md), with which no date is guessed.

**Test.** `TestCreditThatEndsAnOverdraftPaysForWhatTheNextCoreReportsFirst`.
