# Bug 946: prepaid UEs ended with 3 to 7 kB that they could not use

**Found by** the audit's `edge_cores`, whose `whole_balance` failed in three runs of four.

**Causes.** There were two.

- A phone says that it has no credit when a packet does not fit beside its open bytes, and keeps saying so while under four packets come back. A native phone uses those anyway. An edge ends the PDU session, and refuses another.
- A phone that has stopped acknowledges nothing, so the packet that did not fit stayed among its replica's unreported bytes. A UE states no spend when it registers again, so each such session left that much held for ten minutes. One UE's record showed 5,404 bytes left so.

**Fix.** A relayed phone says it only when nothing is open. A replica reports nothing as unreported once the phone has said that it has stopped at the present allowance.

**A try that failed.** Dropping only the rule of four packets passed `whole_balance` and broke `session_survives`: the UEs came back, and ran into the holds.

**Afterwards** `whole_balance` held for 17 UEs of 17, in one run on two full processors. Three UEs that had left a cut-off plane lost sessions while their credit was held, until about 15 s after that plane was back.
The manual has that hold, and `session_survives` does not allow it. The wait of 16 s to attach that one run showed has not been traced.

**Tests.** `TestNothingIsHeldForThePacketThatDidNotFit`, `TestARelayedPhoneIsNotOutOfCreditWhileCrumbsAreLeft`.
