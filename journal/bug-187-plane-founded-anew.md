# Bug 187: a plane that was founded anew never served, and held its phones

**Found by** models testing replicas and disks, and the operator's tools.

**How it showed.** A plane lost all its disks, and was given the first start that its nodes advised. It was ready, served nobody, and its old phone could attach nowhere else.

**Cause.** The home's feed to it went on from a position that the new plane could never reach, so no renewal counted. It kept asking, and the home kept its lease, and so its sessions, alive.

**Fix.** A lease's answer says where the home's feed begins. A replica that may forward and lacks what came before knows that its shard has lost its state. It asks that home for no lease, is not sound, and says to retire the plane and add another. Empty nodes now give that advice too.

**Other ways.** Starting the streams again would let the plane keep its name. But its reports, counts and records are each applied once by position and by owner, and every one of those rules would need to know of the new life. A new plane has a new id, and needs none of that.

**Cost.** Such a plane must be retired with `--abandon`, and another added.

**Test.** `TestAPlaneThatIsFoundedAnewIsNotSoundAndAsksForNoLease`.
