# Bug 298: uplink that was open under an old balance was held against a new one

**Found by** a model that read the fix of [283](bug-283-old-losses-hold-the-balance.md).

**How it showed.** A prepaid phone has 1 MB open at a dead phone. Its balance is set, and it is restarted cleanly. 1.1 MB of a new 2 MB was then held, in 2 runs of 2, for 10 minutes.
A phone with old losses to another, killed in an upload to the data network, had 276 kB held as long.

**Cause.** There were two, and the first had a twin.

- The replicas' figures of what is open had no balance. The phone zeroed its own at a new one, and the meter and the home kept theirs. The figure of unreported downlink had the same fault: 36 kB of 400 were held.
- One figure covered uplink to gateways and to phones. The home took all of it for uplink to phones, up to what the session had ever lost to them.

**Tried.** Having the phone report when it zeroes its figure passed the first case. It cannot help a phone that is off when its balance is set, nor the downlink.

**Fix.** A report names the balance of its open bytes, and says how many went to phones. The meter keeps the two parts apart, and drops both at a new balance. The home drops its figures then, and takes none of an earlier balance.
That is safe because a replica refuses uplink from a phone that has not heard of its balance, and a phone takes downlink only under the profile that it has. So no such byte can be billed to the new one.

The same search found a third way to hold too much. A refund schedules a report, and `counted` cancelled it if the phone's counts were saved within those 600 ms. It no longer does.

**Cost.** Two bytes or more in a report that has something open, and one more count in the readings of a prepaid session that sends to phones.

**Tests.** `TestWhatWasOpenUnderAnOldBalanceIsNotHeldAgainstANewOne`, `TestOldLossesAreNotHeldWhenAPhoneIsKilledInAnUpload` and `TestARefundIsReportedThoughAllCountsAreSavedMeanwhile`.

An outside check found the downlink twin on real processes too, as bug 333: a phone that died in a download had half of a new balance held. Its script now shows nothing held.
