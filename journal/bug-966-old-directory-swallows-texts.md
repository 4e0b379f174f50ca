# Bug 966: a phone on an old directory had its texts swallowed

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A `--texts` directory was put back from a copy. As many texts as had been sent since were said to be saved, and vanished.

**Cause.** The phone went on from the copy's count, so the home took its parts for repeats.

**Fix.** `baton phone` begins a new run at each start. Parts that wait keep their IDs, and go first.

Telling a copy by its inode fails for a machine's snapshot. Digests at the home would cover only as many parts as it kept.

**Cost.** It caused [bug 1272](bug-1272-a-restarted-phone-overtakes-its-texts.md).

**Test.** `TestAnOldDirectoryReusesNoID`.
