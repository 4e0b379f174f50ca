# Bug 924: one phone's download ended other phones' calls

**Found by** a model that tested calls from outside. On a feeder of 5 Mbit/s, 16 TCP connections kept 3.5 Mbit/s, and 6 of 12 calls were ended. Those calls needed a tenth of the link.

**Cause.** TCP keeps a queue full and losing. Each replica took the rate at which *its own* frames left that queue for the link's room. One that carries only calls can never measure more than they send, so any long queue proved that they did not fit.

**Fix.** A replica's report now says how many calls would fit in the data and second legs that it still gets through, and its siblings count that as room. That needs level 5.
It says nothing of another shard's download, or of one to another anchor. Those are left to [the trial](thinning-as-a-trial.md): the download's throttle drains the queue faster than thinning could, which shows that all the calls fit.

**Cost.** About 15 bytes more in a report between siblings. Beside another shard's download, a call can still be thinned for a moment: at most 130 of about 24,000 uplink frames, in 16 simulated runs.

**Tests.** `TestDataAtOneReplicaIsRoomForTheCallsOfAll` draws nothing by chance. `TestADownloadEndsNoCall` plays the whole system, with one shard and with two; before the fix, about one run in five of it ended or refused a call.
