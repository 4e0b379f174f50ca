# Bug 103: a phone that scanned the pools lost its way out

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** A phone sent 100 datagrams a second to unused addresses, and lost most of its traffic to the data network.

**Cause.** Those peers pushed its gateway out of its table, and their questions used up the ration that it needed to ask again.

**Fix.** A gateway in use is forgotten last, and unanswered questions may use half of the ration. Neither its cost nor any failed try was recorded.

**Test.** `TestAScanOfThePoolsCostsAPhoneNothingOfItsWayOut`.
