# Bug 239: `baton phone` exited at the end of a session if its interface had a second address

**Found by** a model testing clients and connectors.

**How it showed.** After `ip address add` on `baton0`, the next attach failed with "file exists", and the phone exited 2.

**Cause.** It left it to the kernel to drop the routes with the address, which happens only with the last one.

**Fix.** It removes its routes itself. Nothing else was tried, and it costs nothing.

**Test.** `TestAPhoneKeepsTheSessionThatFollowsOneThatEnded`, with real processes.
