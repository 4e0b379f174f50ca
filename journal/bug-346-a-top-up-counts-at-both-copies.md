# Bug 346: a top-up counted at both copies of a doubled IMSI

**Found by** a model that reviewed the fix of [bug 150](bug-150-one-imsi-at-two-homes.md).

**How it showed.** An IMSI that 0.4.0 had doubled was sent one payment at each ground core. Both answered `updated`, and both copies gained the bytes.

**Cause.** Only a bar, an unbar and a delete looked for a second copy. Any other change went to the home that answered first.

**Fix.** Every change of a subscriber that may be doubled hears all homes. If it finds two copies and is not one of those three, it is refused as `other_home`. So is a `PUT` that gives a balance.

**Weighed, and left.** To send each to the first of the two homes would count a payment again that the second had taken under 0.4.0, and might credit the copy that the SIM does not use.

**Cost.** Between the upgrade and the end of the homes' comparison, a top-up needs every home. A doubled IMSI cannot be topped up until it is created anew.

**Test.** `TestNoCopyTakesATopUp`.
