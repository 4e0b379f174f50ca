# Bug 283: old losses to a phone held a whole balance

**Found by** a model testing the core with real processes.

**How it showed.** A postpaid phone sent 3.7 MB to one that took 0.25. It was given 2 MB and restarted, and was out of credit for 10 minutes.

**Cause.** A hold included all that the session had ever sent to phones without a receipt. That has the losses which the receiver had confirmed, and bytes of earlier balances.

**Fix.** It includes no more than the open bytes in the replicas' last figures, and what the phone is known to have sent since. Replicas give that figure for a postpaid sender too, where it is zero.
A prepaid phone reports when a refund leaves nothing open. The figures alone would not do: a draft has none, and is all that is left when a whole core restarts.

**Cost.** One figure in the tab and the readings of a session that sends to phones.

**Test.** `TestLossesThatAPhoneHasConfirmedAreNotHeldAtARestart`.
