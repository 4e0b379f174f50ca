# Bug 1122: the repeat of a saved text was refused

**Found by** a model that tried to break the fixes of texts on real processes.

**How it showed.** Its sender's number had meanwhile been given to a subscriber, and the repeat under its key got 409.

**Cause.** The check of [bug 918](bug-918-pattern-sends-as-a-subscriber.md) came before the home had seen the key.

**Fix.** A keyed request takes the refusal to the home's leader, which gives it only if the request is new. That needs level 5, since an earlier leader would save the text.

**Test.** `TestTheHomeDecidesARepeatFromASubscribersNumber`.
