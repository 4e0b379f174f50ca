# Data stays with its gateway node

**Problem.** Phones left a gateway node after 30 ms of silence, and came back 2 s later. Address translation is usually on that node, so a pause of 50 ms reset every download and ssh session twice.

**Choice.** An invitation now says why it is made. Voice follows all of them. Data follows one that says that the node has ended: it is stopping, is not ready, has restarted, or has been silent for 2 s.
Until then the anchor goes on sending data to the silent node, and turns none of it away, so nothing can be sent twice. Advice to even out the load waits until data has been idle for 30 s.

The phone goes by a packet's mark and not its class. A marked stream that passes its allowance would otherwise leave by two nodes, under two addresses.

**The price.** A node that is killed and stays down now costs data 2 s, where it cost 140 ms. An anchor cannot tell that from a stall any sooner. With translation on the node those connections are lost either way.

A connection that is idle for over 30 s can still be reset when its phone returns. Never returning within a session would avoid that, but after one rolling restart a single node would carry all data for days.

**Found on the way.** Any process that had stalled for 250 ms said for 50 ms that it was not ready, in case its lease had ended. A gateway holds no lease, and that would have moved its data.
A node also counted a call that had been away for 2 s as dropped, which raised a critical alert.
