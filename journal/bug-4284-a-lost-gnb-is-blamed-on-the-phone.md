# 4284: a history blamed a lost gNB on the phone

**Found by** a model tester of the console. With a gNB gone, each of its calls had "the phone sent nothing while the far end talked, and has not said why".

**The cause.** Only the gateway reported those silences. An edge's phone judges one when its UE speaks again, and these never did.

**The fix.** When all of a gNB's connections end, the edge has each UE that sent voice in the last minute report that, dated by its last frame. It is the cause of a drop that another has witnessed, and reads "its gNB was down, or cut off from its edge". If the voice had only just stopped and there is no witness, the history has an `outage` line. The report has a form that nodes of 0.8.0 pass on, so it needs no level.

**The cost** is one report for each such UE. **The test** is `TestAHistoryBlamesALostGNB`, which fails without the fix.
