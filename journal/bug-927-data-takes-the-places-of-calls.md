# Bug 927: subscribers with no voice took the places of calls

**Found by** a model that tested calls from outside. Ten subscribers with a plan of data alone sent marked packets, at a shard with four places. None of three calls was carried, and six of the ten lost their data.

**Cause.** A packet asked for a place by its mark, before the plan was applied.

**Fix.** Only what the profile carries as voice needs a place. The same mistake gave places to packets for an address that a plan's list of voice leaves out, to a barred subscriber's, and to those of one with no credit.

Moving admission after the meter was not done: the meter charges for a packet, and a refused one must cost nothing.

**What is left.** Other hops know no plan, so when they are overloaded they still rank such packets as voice.

**Test.** `TestOnlyWhatThePlanCarriesAsVoiceNeedsAPlace`.
