# Bug 907: the network's own DNN was refused in full

**Found by** a model that tested the edges from outside.

**How it showed.** `internet.mnc001.mcc001.gprs` got 5GSM #27.

**Cause.** Only the network identifier was compared.

**Fix.** The federation's own operator identifier may follow it. Another operator's is still refused. It costs nothing.

**Test.** `TestPeersThatDifferFromTheUsual`.
