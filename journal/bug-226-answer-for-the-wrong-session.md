# A stream that a phone had asked for was cut off after 1 MB

**Found by** a model testing the unreleased code.

**How it showed.** A phone once had a packet from an address. The phone there restarted and kept the address, was asked for a stream, and got 1 MB of 2.4 through.

**Cause.** An answer was noted for the address, and wiped at the first packet of a new session, though it had gone to that very session. The reverse held too: an answer to an earlier session let a later one send without limit. And an answer in data lifted the shun at one leg's replica only.

**Fix.** The phone notes which session it has answered. When it answers one that it had shunned, it tells both legs.

**Cost.** None.

**Test.** `TestAnAnswerIsForTheSessionThatGotIt` and `TestAnAnswerInDataLetsACallThroughOnBothLegs`.
