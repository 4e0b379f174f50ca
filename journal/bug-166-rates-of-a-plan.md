# A plan's cap was passed 1.7 times, and a slow plan outlasted its change

**Found by** a model testing owners and bills, and one reviewing the guards.

**How it showed.** With no voice in the plan, marked and plain packets together got 1.7 times the cap. After one packet at 1 kbit/s, a plan of 20 Mbit/s carried nothing for 10 s.

**Cause.** Marked packets take two legs, and each replica allowed the whole rate. A rate limit is kept as the time at which it will have caught up, and that outlived the rate.

**Fix.** Under such a plan the second replica passes its copies to the first, as it does with data. The replica and the phone start a limit afresh when the rate changes.

**Cost.** Marked packets of a capped plan with no voice have one leg on the radio, like other data.

**Test.** `TestMarkedPacketsOfAPlanWithNoVoiceShareItsRate` and `TestAPacketAtACrawlDoesNotHoldUpTheNextPlan`.
