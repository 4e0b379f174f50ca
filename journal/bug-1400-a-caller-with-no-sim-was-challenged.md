# Bugs 1400 and 1422: an emergency caller with no SIM lost its address under another edge

**Found by** two models, which tested the core and the clients from outside. 0.6.0 has it too.

**How it showed.** The caller went idle, and camped under another edge. The centre called back. The UE answered the page, got 5GMM #9, and registered under another stand-in and address, so it heard nothing. A rescue after its edge's death did the same.

**Cause.** Before a UE moves unannounced, or is rescued, its SIM must answer a challenge. This one has none.

**Fix.** Such a UE moves and is rescued with no challenge and no new key. That gives a forger nothing new: with null integrity, whoever has its 5G-TMSI can already speak for it at its own edge. The home still vouches that a rescuer's copy is current. A rescued UE is otherwise also looked for by its MAC alone, and a null MAC would match any other such caller, so those are left out. A Service Request with no security header, which null algorithms allow, is now shown to the other edges too.

**Test.** `TestACallerWithNoSIMKeepsItsAddressUnderAnotherEdge`. Without the fix each of its four cases printed a line such as "after 2 registrations 100.64.0.1 has become 100.64.0.2".
The finders' three cases were each right three times of three, and so were their controls.

**Still open.** Whoever hears the 5G-TMSI can speak for the caller, now at any edge. In `TestNobodyElseSpeaksForACallerWithNoSIM` another UE ends its session, at its own edge.
