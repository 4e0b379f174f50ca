# Getting round a cut within one call's patience

This is the design that [standing routes](mesh-routes.md) replaced. Its search remains, as the last resort.

**Problem.** A call dies after 300 ms of silence. At the default delays, noticing a cut takes 60 to 85 ms from the last
frame heard, a search through a neighbour 80 ms, and the first frame on the new path 40 ms plus up to 20 ms of frame
spacing. That leaves little for loss, a second fault or a busy machine. All figures are the longest silence of any call
in the simulated tests of `internal/mesh`, worst seed.

| step | two-way cut | one-way cut | cut and a dead replica |
|---|---|---|---|
| Search when the peer is lost; take the reverse of the peer's path | 217 ms | 397 ms | 316 ms |
| Keep searching after taking the reverse; scout two nodes of the core | 217 ms | 238 ms | 316 ms |
| Search 20 ms before the verdict; resend the last 25 ms of frames; pick only replicas heard since | 177 ms | 215 ms | 208 ms |
| Copy frames through two planes while the search is out | 135 ms | 156 ms | 157 ms |

The last step matters most on long links. With a 100 ms feeder it took a two-way cut from 331 to 197 ms, and a one-way
cut from 502 to 296 ms. Copies cost the receiver nothing new, because they are one sealed datagram and the replay window
drops all but the first.

**Choices.**

- *One route per core, not per peer.* Otherwise a frame that turns from a silent replica finds the next just as cut, and
  waits out a second verdict. The price is that there is no detour for one node alone.
- *Source routes under a shared MAC, not sessions with relays.* A relay then needs no handshake and holds nothing that a
  restart could lose. Paths of more than four relays split a full datagram in two, which keeps the frame limit fixed.
- *A roll call before flooding.* A plain flood among 46 cores is about 2,100 datagrams, and every node that talks to a
  dead core would repeat it for ever. Passing the search on only to cores that the origin cannot reach itself measured 163
  datagrams a second per searching node for a dead core, and 269 for a federation cut in half.

**What failed.**

- The reverse path is wrong after a one-way cut: the quickest way from the ground to a plane is through the other ground
  core, and the way back through it is cut. So it is only a guess, and the search goes on.
- Counting that guess as proof of life made a peer that could speak but not hear flap up for ever. The random-fault test
  found it in over a quarter of its seeds.
- A peer's report of how an *earlier* scout arrived moved routes back onto a link that had just been cut: 334 ms. Only
  scouts sent since the search began count now.
- Starting a search only when a peer is lost missed a core whose last answering node went later: one seed in 1,500.
