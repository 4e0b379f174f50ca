# Bug 1060: a history by address ignored a home that did not answer

**Found by** a model that read the histories' code. A test of the API then showed it.

**How it showed.** An address passed to a subscriber of another home, which then fell silent. `history ADDRESS` gave the former holder's history as the last holder's.

**Cause.** It took the holder from the homes that answered, and dropped the names of the others.

**Fix.** It answers 503, and names them. **Cost.** While any home has no leader, the operator must use `who-had`, which names what it lacks, and then ask by IMSI.

**Test.** `TestAHistoryByAddressIsRefusedWhileAHomeIsSilent`.
