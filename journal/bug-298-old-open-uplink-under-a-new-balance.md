# Bug 298: uplink that was open under an old balance is held against a new one

**Found by** a model that read the fix of [283](bug-283-old-losses-hold-the-balance.md).

**How it would show.** A prepaid phone has 1 MB open at a dead phone. Its balance is set, and it is restarted cleanly. Up to 1 MB of the new balance is then held for 10 minutes.

**Cause.** The figure of open uplink has no credit version. The phone zeroes its own at a new balance (`takeProfile`) and does not report that, so the replica's `unconfirmed` and the home's stay as they were.

**It is open,** and no fix has been tried. The likeliest is a report when the credit version changes while something is open.

**Test.** None yet.
