# Bug 939: the audit failed a right bill

**Found by** a model that ran the audit's schedule `upgrade` from outside, with seed 7411 and 550 phones.

**Cause.** One phone in 280 hears four talkers to which it never sends. In a run that is long enough it has paid its 1 MB for strangers, and then takes 4 kB from each new one free. The promises say so, and the judge did not know.

**Fix.** The judge allows the first 4 kB of a stranger's session to go unbilled, and only once the phone has had 1 MB from strangers. It shares no constant with the product.

**Cost.** The rule accepts that much more. It does not restart the 1 MB with each of the listener's sessions.

**Test.** `TestOnlyAGreetingPastTheLimitOnStrangersIsFree`. The schedule passed afterwards with that seed and 1,100 phones.
