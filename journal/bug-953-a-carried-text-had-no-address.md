# Bug 953: a text that a cut-off core carried was billed with no address

**Found by** a model that tested the core from outside. Its checker asks that each record name an address that its phone held.

**How it showed.** Texts that were sent at a plane whose lease had ended had address 0.0.0.0 and epoch 0.

**Cause.** Such a part is sealed by the phone, and names only its session. The home added the IMSI and nothing else.

**Fix.** From level 5 the home adds the session's address, and its epoch if the carrier is its latest owner. Otherwise the epoch stays 0: the carrier may never have served that phone, and the present epoch would be another shard's.

A text from an application (rating group 5) needs no session, so its record still has none.

**Cost.** One look-up for each such part.

**Test.** `TestATextThatACutOffCoreCarriedIsBilledWithItsSessionsAddress`.
