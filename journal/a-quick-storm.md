# A footprint in two seconds

**The problem (2601).** In `quick-storm` 25,000 UEs have 2 s to move. They took 4 to 8, most runs dropped calls, and some dropped nearly all. [Lanes](lanes.md) had blamed the loop's serial part.

**How it was traced.** [A patch](paths/trace-of-a-quick-storm.patch) has each edge print, five times a second, where its loop's time went, its queues, and each change of a link's route or window. In the slow runs the source's loop was *asleep* for 60 to 85% of the storm, with up to 14,000 messages unsent. The collapse came afterwards, when that dam broke.

## What was wrong

1. **The target reported messages as lost that it had not yet read (3342).** The mesh's reports count a route's datagrams, in the priority queue and the ordinary one together. An edge read the priority queue once in a turn, and could then go back to the ordinary one for 5 ms. At 20 MB/s that overtakes about 80 messages. One source saw 132 of 910 datagrams lost on a link that had lost none. It left that link for 2 s, for a detour by the ground with a window of 96 kB. The target's reports then came the long way, so its own routes flapped, and late acks passed for more loss: the window fell to 34 kB. A node had always read its priority queue before each part of its packets, and now an edge does.
2. **One lost datagram cost a link its window (3341).** Edges take each other for silent several times in a storm, for some milliseconds. The window came back only if the route had lost nothing for 3 s. Otherwise it went from 5.6 MB to 96 kB, and took half a second to grow. It now comes back unless the route has been blamed or full.
3. **Nothing bounded the idle moves under way (3340).** A request is a third of a move's work at the target. The rest comes a round trip to the home later, and the target says that it is busy only then. When the link reopened, 15,000 moves began in 0.6 s. The target had 21,000 messages waiting, fell 200 ms behind with its packets, shed two thirds of them for 3 s, and ended 1,375 calls. **That is the collapse.** A source now has a bounded number of moves under way to an edge.

