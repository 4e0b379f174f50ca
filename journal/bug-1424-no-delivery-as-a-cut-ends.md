# Bug 1424: a text expired though its receiver had had service for 22 s

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A feeder was cut for 38 s, as a text with a validity of a minute was sent. It was never delivered.

**Cause.** The home's tries had backed off to 32 s apart. A core that returns with its sessions prompted none.

**Fix.** A core's first request for its lease after 1.5 s of silence has its phones' mailboxes delivered at once.

**Runs.** Its case was right three times on real processes, and in the control.

**Cost.** One pass over the waiting repeats at each such return.

**Test.** `TestATextIsDeliveredAsItsReceiversCoreReturns`. Without the fix it printed "not within 3s: the letters arrive".
