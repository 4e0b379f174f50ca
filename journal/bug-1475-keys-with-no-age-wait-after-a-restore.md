# Bug 1475: for ten minutes after a restore, new texts with a key and no age are refused

A limit. **Found by** the model that fixed [bug 1229](bug-1229-a-repeat-under-a-new-token.md), whose cost it is.

**How it shows.** `POST /texts` with an `Idempotency-Key` and no `Idempotency-Age` gets 503, which says to send an age of 0. The command line, the console and the SMPP server send one. The case of bug 1115 sends none, and so stops at that 503. With an age it is right.

**Why it stays.** The request may repeat one that the lost federation saved and delivered after its backup. Nothing that is left knows that one's key.

**Test.** `TestAKeyWithNoAgeIsNotTakenForNewJustAfterARestore` holds the refusal to ten minutes.
