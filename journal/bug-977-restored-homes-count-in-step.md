# Bug 977: after a restore, texts were lost and reported as delivered

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A subscriber was deleted, and created at another home. Its next three texts never came.

**Cause.** A phone names its highest letter, and a mailbox that has that number takes it for an acknowledgement. Numbers go by the microsecond, so two homes' seldom meet. But a restore puts all homes at one serial, hours ahead, from which they count by one.

**Fix.** The mailbox of an IMSI's next holder begins at an offset of up to a million, drawn from its home and generation. That makes a meeting as rare as at any other time: about one in a million for each letter that waits.

Starting each home at another serial fails once a rehoming has levelled them. Putting the generation in a number's high bits is exact, but such numbers no longer keep up with the time, which is what protects a mailbox from old disks.

**Cost.** Level 5.

**Test.** `TestAnotherHomesNumberAcknowledgesNoLetterOfANewSubscriber`.
