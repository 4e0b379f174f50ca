# Bug 1282: what the simulation of troubled gNBs found

**Found by** `TestGNBSeeds`, in its first 3,200 seeds. It demands that a packet reaches each UE which believes that it has a session, while that UE sends nothing. No earlier world did: their UEs' own pings mended whatever was wrong.

| seeds | what happened | fix |
|---|---|---|
| 4 | A UE answered a page, and missed the refusal. | [Bug 1227](bug-1227-untold-ues.md) |
| 3 | The release of a PDU session was lost with an association. The edge then discarded that UE's packets, and the UE never asked again. | A packet pages a UE with no session, until that has shown that it knows. `TestAUEThatMissedItsSessionsReleaseIsPagedForAPacket` |
| 1 | A subscriber was deleted while its source was frozen. | [Bug 1050](bug-1050-one-lost-datagram-hides-a-sessions-end.md) |
| 1 | An old edge renamed a UE in the middle of its rescue, so the rescuer paged a name that it no longer had. | The old edge searches for the name that it gave. Only that seed shows it. |
| 1 | A bar was lifted just after its Deregistration Request, and the edge asked for a session's resources on a connection with no security. | It waits for the UE's next request. Only that seed shows it. |

Nine more were the world's own mistakes:

| seeds | what was wrong |
|---|---|
| 3 | A gNB that had restarted took a release for an earlier life's UE ID as a fault. It now answers as TS 38.413 10.6 says. |
| 3 | Packets that were sent into a cut counted as spent. |
| 2 | A UE stayed with a gNB that was off. |
| 1 | The 20 ms before an association's end were demanded on the bill. |

**What it does not judge.** It counts downlink as it leaves the edge, so a bill for what a cut lost would pass. The edge's own stories judge that.

After these fixes, seeds 3,201 to 4,000 passed, and with bug 996's, seeds 1 to 500. A seed takes 0.34 s of one processor.
