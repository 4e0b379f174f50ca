# Bug 171: a revoked SIM passed 5G authentication

**Found by** two models, testing clients and connectors, and trying public bug reports on Baton.

**How it showed.** A SIM was barred, deleted or given new keys between a Nausf challenge and its confirmation. Ten seconds later the confirmation gave success and KSEAF, for 3 of 3.

**Cause.** The node that issued the challenge judged the response from its own memory. The home was never asked again.

**Fix.** A right response is now put to the home as `admin.Confirm`, a read. The home checks the bar, and computes RES* again from the keys that the subscriber has now. That needs no record of the challenge there, and
no digest of the keys leaves the home. Comparing profile versions was rejected: a top-up changes the version too. Putting a digest of the keys in the vector was rejected: vectors are in old logs' snapshots.

A challenge stays open while the home is silent, so the AMF can repeat a confirmation that got 503. A wrong response still ends it. A body with no `resStar` used to end it too (fault 211), and is now refused with 400.

**Cost.** A confirmation takes a round trip to the home, and fails with 503 while that is down.

**Test.** `TestASIMThatIsRevokedAfterItsChallengeGetsNoKey`, on a real home, and `TestAChallengeOutlastsASilentHomeAndAnEmptyConfirmation`.
