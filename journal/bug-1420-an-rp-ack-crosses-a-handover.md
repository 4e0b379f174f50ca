# Bug 1420: an edge threw away an RP-ACK that crossed Handover Command

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** With no fault, over a radio of 15 ms, 40 UEs were each sent an SMS just as they were handed over. Nine or ten got it again 10 to 16 s later. With a validity of 10 s, as many had a text that was reported as `expired`. That explains most of an earlier run in which 142 of 3,400 texts had an SMS twice.

**Cause.** A source dropped every NAS message once it had told the UE to go.

**Fix.** It still reads an answer to an SMS, without taking its count, and tells the home. The target learns of it from the home's next delivery, and stops waiting.
Holding the command back until the answer would have let a slow UE delay its own handover, and the answer could still have crossed.

**Cost.** None. The source says it once, so a datagram that is lost then counts as a lost acknowledgement.

**Test.** A story of `TestSMS`. Without the fix it printed "not within 2s: the letters arrive".

**Runs.** Its case was right three times on real processes, and so was its control.

**Still open.** If that one datagram is lost, the SMS comes again: `TestAnRPACKInAHandoverOutlastsABriefLoss`.
