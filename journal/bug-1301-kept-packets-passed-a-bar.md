# Bug 1301: packets that an edge had kept were delivered after a bar

**Found by** the lab, with an edge on a sixth of a processor ([bug 792](bug-790-bars-behind-a-backlog.md#an-edge-with-several-times-its-calls)). `revocation` failed for 6 bars of 100: up to 765 bytes reached a UE under the profile that barred it.

**Cause.** An edge keeps a UE's downlink while its gNB's path is down, as it seems to be to an edge that is behind. When the path returned, the kept packets were delivered and billed, though the bar had come meanwhile.
Without load: stall a gNB's N3 for 2 s and its N2 for 3 s, send the UE a packet after a second, and bar it.

**Fix.** A barred phone drops what it has kept or is forwarded, but for notes and an emergency's packets. No later run had that violation.

**Test.** `TestBudget`, in the story of what has been kept.
