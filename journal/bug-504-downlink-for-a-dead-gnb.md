# Bug 504: downlink was billed for a gNB that had died

UERANSIM's gNB was killed under a download of 5 Mbit/s. Its association ended at once, yet a prepaid UE was billed 5.8 MB more.

**Cause.** An edge keeps a gNB's tunnels for 10 s after its association ends, in case the gNB has retained its UEs. Downlink is billed when it is sent, and nothing showed whether anybody took it.
A gNB whose machine dies was billed for twice as long, since SCTP needs 10 s to give it up.

| option | why not |
|---|---|
| Hold all downlink while there is no association | Every restart of the edge would silence the calls for a second. |
| Send to a UE only while its own uplink comes | A call that only listens would drop. |
| ICMP's port unreachable | A dead machine sends none. |
| **Supervise N3 itself** | Chosen. Any uplink, or an answer to GTP-U's Echo Request, shows that the gNB is there. |

When the association ends, the downlink is held at once and the gNB is asked. One that lives answers in a round trip. Uplink does not count then, since some may have been on its way.
With an association, 600 ms of silence holds it. That is twice what a call survives, so a false alarm costs nothing more. TS 29.281 allows an Echo Request only once a minute; we ask up to ten times a second, and only a gNB that is sent packets and sends none.

In `TestGNBsThatFail`, of 300 packets for a dead gNB all were sent before. Now none is if its association has ended, and at most 70 if it has not. Those 70 are still billed: N3 has no acknowledgement.
A gNB that never answers an Echo Request is trusted while its association lasts.
