# The IMS's private hosts were open to every data session (4012)

**Found by** a model tester of the IMS. A subscriber with no voice in its plan reached a private network that `hosts` listed.

**Cause.** A gateway added the IMS's hosts to what its operator had opened for all phones.

**Fix.** Its policy opens them only to packets from an IMS or an emergency address. A P-CSCF that is an emergency destination stays open to all, since a native phone has one address.

**Cost.** A data session that was meant to reach those hosts now needs `--reach`.

**Test.** `TestTheIMSsHostsAreOpenOnlyToItsSessions`. Its outside case was right three times in a row.
