# Bug 4251: a mailbox read as empty while its subscriber changed homes

**Found by** a model tester of the operator's tools, who read mailboxes during `baton apply`: 15 of 7,280 reads were wrong.

**Cause.** The API found the subscriber's home, and then asked it. A home that the subscriber had just left answered with an empty mailbox.

**Fix.** The API finds the home again afterwards, and answers 503 if that is another. A referral from the home would have saved the second search, but needs a new message. No other read takes these two steps.

**Cost.** One more question for each read of a mailbox.

**Test.** `TestAMailboxIsNotReadAtAHomeThatItsSubscriberHasLeft`.
