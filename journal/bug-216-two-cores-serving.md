# Two cores can still serve one phone (open)

**Found by** a model that read the manual and the commit history for weakened promises.

**How it shows.** A phone with two radios renounces a cut-off plane with one, and goes on calling on board with the other: `TestAPhoneWithTwoRadiosIsServedByOneCore`. A SIM in two devices does the same. Once, a starved node sent under an old epoch 3.34 s late, and the phone rejected it.

**Cause.** A core that is cut off must serve until its lease ends, and nothing can reach it to say that the phone has left. A process that is starved between checking its lease and sending cannot know that it was.

**Why there is no fix.** The home could wait out the lease before it lets a phone move. Every call at a dead core would then drop for up to a minute, to stop a phone that is billed for what it gains. Nothing makes a check and a send one step, so the receiver's fence is the only guard, and it held.
The checker's `forked` stays for the same reason: no node has a part in both wakings, so none can refuse either.
