# Bug 906: a shared gNB was refused

**Found by** a model that tested the edges from outside.

**How it showed.** A gNB that broadcast the federation's PLMN was told that it must serve it.

**Cause.** The edge also demanded that PLMN in the gNB's global ID, and in a handover's target. A shared gNB has only one of its networks there.

**Fix.** NG Setup goes by what is broadcast. A target may be named under any network that its source broadcasts.

**Cost.** The ids of listed gNBs must differ from those of their neighbours in the other network.

**Test.** `TestPeersThatDifferFromTheUsual`.
