# Bug 514: standard UEs' calls drop when their whole plane dies (open)

**How it showed.** `lost-satellite` with 1,500 UEs and `access: nr`, in one run: no promise was broken and no session lost, but 147 of 157 calls dropped. Native phones are silent for about 180 ms there, and drop none.

**Cause.** A native phone hears the other core's beacons, and leaves by itself after 50 ms. A standard UE moves only when its gNB says so. An edge uses only its own core, and a rescue by another edge starts after a second.

**Not tried.** An edge that outlives its core could carry its UEs' packets through the core that holds their staged grants. If the gNB dies too, the UE must first find another cell, which no core can hasten.

**Test.** `TestKnownStandardCallsOutliveTheirPlane`.
