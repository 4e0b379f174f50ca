# Bug 293: retiring a plane made other cores' nodes panic

**Found by** a model that tested the operator's tools, with random procedures under faults.

**How it showed.** One plane's feeders were cut for 5 s while another was being retired. When the last revision came, 2 to 4 of 6 ground nodes divided by zero, and in one run both homes lost their majority.

**Cause.** A route keeps what the federation file said of it when it was added. One that went through another pair's relay made the node look for its own relay in that core, which by then had no shards.

**Fix.** A new file takes that standing from every route that it no longer allows. Such a route is then no alternate and suggests no other, and it falls silent as any dead one does. Every other choice of a relay already went by the new file's list of cores.

**Cost.** None.

**Test.** `TestAPlaneThatHasRelayedMayBeRetired` panics without the fix.
