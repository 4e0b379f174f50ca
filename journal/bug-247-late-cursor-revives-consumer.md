# Bug 247: a late cursor brought a forgotten consumer back

**Found by.** A model testing the clients and connectors.

**How it showed.** A consumer's last cursor arrived again after `billing forget`. It was a consumer once more, and the ledger dropped nothing from then on.

**Cause.** Any cursor under an unknown name began a consumer, and a forgotten one left no mark.

**Fix.** A home remembers the last 256 names that it has forgotten, and refuses their cursors. Only a reservation begins one again.

**Tried or weighed, and left.** Requiring a reservation of every new consumer would break those that follow the released manual.

**Cost.** Another consumer's round that runs during `billing forget` may reserve the name again; `billing consumers` shows that.

**Test.** `TestAForgottenConsumerStaysSoUntilItIsBegunAgain`, in internal/control/home.
