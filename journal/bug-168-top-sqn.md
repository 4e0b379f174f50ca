# Bug 168: the highest SQN locked an IMSI for good

**Found by.** A model reviewing the guards, and a model that tried other products' public bug reports on Baton.

**How it showed.** After an import with the SQN `ffffffffffff` the IMSI never attached, even after a delete and new keys.

**Cause.** No challenge can follow that SQN, so no SIM can ask to resynchronise; and nothing else lowered one.

**Fix.** Files and the API refuse that SQN. A range can still be used up, from just below or by a SIM's own word, so new keys or a create after a delete start
such a counter anew. Any other SQN is kept as before.

**Tried or weighed, and left.** The home could repeat the last SQN until a SIM resynchronises. That needs no operator, but issues one SQN many times.

**Cost.** If the used-up SIM itself is created again, it is sent SQNs that it has seen, and refuses them.

**Test.** `TestASIMThatUsedUpItsSQNsDoesNotTakeTheIMSIWithIt` in internal/control/home, and `TestNoRowVanishesAndNoValueIsReadAsAnother`.
