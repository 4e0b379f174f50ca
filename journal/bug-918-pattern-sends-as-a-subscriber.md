# Bug 918: a pattern let an application send as a subscriber

**Found by** a model that tested applications from outside.

**How it showed.** An application with `44*` sent from two subscribers' numbers.

**Cause.** Only the pattern was checked.

**Fix.** The API asks every home about each sender that is not known to be the application's alone. Saving the text and checking later would have kept the request available, but not the delivery, and needed a fourth stage in homes and backups.

**Cost.** One more read for each request. A text from a number of a pattern gets 503 while a home is down.

**Test.** `TestAPatternDoesNotCoverASubscribersNumber`.
