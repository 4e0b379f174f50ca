# Replays after a restart

**Problem.** A replica's radio replay window is in memory. In the simulation, a recording that was played to a restarted core was
carried again, and billed 133,000 bytes for the 99,000 that the phone had sent. The byte check had an allowance for this.

| option | cost | verdict |
|---|---|---|
| Seal uplink records to the replica's life | The phone must learn the life first: a radio round trip (8 ms) in every handover, or the lives of three replicas in every READY and release | Rejected |
| Log the highest counter with each bill | Changes the log's format. Up to 10 s of records lie above the last bill, and would be carried twice. | Rejected |
| A new epoch for every session of a restarted replica | A grant and a log write for each session, and none while the home is out of reach | Rejected |
| Ask the phone, only for sessions that an earlier life may have held | One flag read for each record. One radio round trip, once for each such session. | Chosen |

The first forwarding lease already waits for everything that was committed when the life began, so it divides the sessions exactly:
no earlier life held one that is opened after it.

Dropping packets until the phone answers would lose an idle phone's first packet, and repeating them would carry them unbilled. So the replica
holds them and states its age, and the phone names the first packet that it sent within that age.

**What it does not avoid.** A target replica that restarted after the grant was staged answers the ticket and sends the downlink at once, but holds
the uplink for that round trip. It cannot do better: its earlier life may have been shown the ticket and died before logging it.
