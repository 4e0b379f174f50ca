# Marking what nodes send

**Problem.** Nothing that a node sent had a DSCP, so a router between two nodes could not favour calls or heartbeats. One datagram held voice, data and messages together.

| option | verdict |
|---|---|
| Mark a datagram by the best thing in it | No extra datagrams, but any download would ride in EF, which RFC 3246 expects to be policed. |
| Let a little data ride with voice | The operator could no longer size EF from the number of calls. |
| A datagram for each class | Chosen. In a storm of 12,000 phones, a node sends about 400 unmarked datagrams a second to other cores, beside 3,000 of voice. |

Raft's heartbeats take CS5 with the rest of the signalling. RFC 4594 keeps CS6 for what holds routes up, which here is the mesh's own probes.

**What it broke.** `Bulk` is paced by the delay in the route's reports, which are of the latest datagram to arrive. Behind a router that honours the marks, that is always a marked one, which never waits.
In simulation `Bulk` then filled a queue of 1 s, and moved 1.5 MB in 10 s. With its own acknowledgements timed too, the queue stays under 48 ms and it moves 21 MB.

**One replay window for all marks** refused data that a router had held for a second behind voice: after 3 s none arrived. Each mark now has its own nonces and window.

**A network that drops a mark** had no voice, or no handshake, and nothing said why. A switch alone would leave that as the default. Starting unmarked and proving each mark would cost idle links three more datagrams a probe.
So marks start on, and go off on a route where they stay unreported. When EF was first dropped in mid-call, calls were silent for 360 to 420 ms, because each detour that they fled to found that out anew.
A detour now takes the direct link's word for 1.5 s, and the silence is under 300 ms.
