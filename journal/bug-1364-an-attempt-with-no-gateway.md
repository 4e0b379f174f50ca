# Bug 1364: an emergency attempt was not recorded if its phone knew no gateway

**Found by** a model that tested emergency calls from outside. 0.6.0 has it too.

**How it showed.** The centre had a gateway of its own. A UE and a native phone dialled while their plane was cut off, and neither attempt was ever listed.

**Cause.** Only a packet made a record, and a phone holds its packets until it is told their gateway's life.

**Fix.** The phone names its cell for a packet that it holds too, and that signal makes the record. The phone's question about the gateway could have made it. But that has no cell, and an ordinary packet's question stands in for it.

**Second fix.** A native phone of 0.6.0 sends no such signal until it knows the gateway. Its question now makes the record too, with the cell that its home last heard of. Without that `TestAnAttemptIsRecordedThoughItsPhoneNamesNoCell` printed "the attempt is not recorded".

**What is left.** If an ordinary packet of such a phone waits for the same gateway, the phone asks only about that one, and nothing shows the attempt.

**Test.** `TestAnAttemptIsRecordedThoughItsPhoneKnowsNoGateway`.
The finder's case was right three times of three, and so was its control.
