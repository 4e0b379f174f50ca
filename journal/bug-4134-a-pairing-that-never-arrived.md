# Bug 4134: a pairing that never arrived could not be released

**Found by** [the seeded comparison](a-pair-against-one-member.md), in two schedules of its first 3,000. The active member made a pairing, the mirror did not get it before one of them restarted, and most witnesses had rebooted. The active member then dropped its records.

**Cause.** Only a mirror that has a pairing could release it, since an empty one may have won it in an earlier life.

**Fix.** From level 7 a member notes in its seat that it has heard the other serve alone, and clears that before it serves. Any pairing that the other has afterwards is one that it has not won, so it may release that unseen. It then refuses the pairing if that still comes: without this, `spec/takeover.pml` has two successors. A restart leaves the seat in place.

A handshake before each pairing would only have moved the doubt to its last message.

**Cost.** A member that is restarted leaves its seat, which has no keys, in `/dev/shm`. The model has twice the states.

**Test.** `TestAMirrorReleasesAPairingThatItNeverHad`.
