# The simulation runs the node's own loops, the mesh and the gateway

**Problem.** The simulation had a copy of the node's two loops and a stand-in for the mesh. The copy had no shedding, no bundling
and no rule for a replica that is alone. In the stand-in a cut was a cut, and a peer became unusable after a fixed lag. With two legs,
routes matter to every call. And seven of eleven safety guards could be removed with every test passing.

**Options.** CPU time for the package's tests, on a shared 32-core machine, so good to perhaps a fifth:

| | CPU | |
|---|---|---|
| Stand-in mesh, copied loops | 179 s | Sees no fault in either |
| Real mesh, real handshakes | 762 s | 45% of it X25519 and ECDSA |
| Real mesh, with the public-key step injected (`mesh.Asymmetric`), and the collector at 800% | 268 s | Chosen. About 0.1 s a seed, against 0.035 s. |

Noise, AES-GCM, the replay window and the routes all stay real. The earlier reason against the real mesh was that its resending would
hide loss and reordering from the shards. `driver.Tap` answers that: the simulation repeats, delays and replays messages behind the mesh.

The real mesh found something at once. A node cut from every other core left calls silent for 320 to 340 ms, where the stand-in had passed a limit of 300.

## Transcripts

Pinned seeds were dropped: any change of timing makes a seed another story, and 45182 passed with its fix reverted. A transcript
names the story instead. Three ways to compare its lines were tried, each under 20 or 40 timings:

- In order: never tried in earnest, as the home feeds two cores in one instant.
- In order for each sender and receiver: rule 5 failed, because a stream's batches may arrive out of order.
- As a set, each line once in a file: all 24 held under 40 timings. Chosen. Order that matters is asserted, as in "not yet seen".

When the packet path was then rewritten, 22 of the 24 kept their lines. One lost a request to a dead target, which was the point of the change.

## Judging bills

The old check demanded only that running replicas had billed what they delivered. The new one counts at the last receivers, and waits for
the product's own timers, where the old one told every meter to save. That adds about 11 simulated seconds to a seed.

The first allowance was the last second before a phone is switched off. That was wrong: a phone that loses cover and is switched off later also
loses one second's counts, but an earlier one. It is now the busiest second. The rest of the failures were real limits, each needing two faults or more:
a replica saves a report only within 10 s, and a gateway is the only party that knows its count until the home has it.

**What the strict checks found** in the new packet path:

| fault | how it showed |
|---|---|
| With a retune, the frame on the air when a phone left to try the target's radio was lost | Most fault-free handovers with a retune |
| A replica that the phone did not use told it of a profile first, so both legs' next frame was dropped | Scripted |
| Repeats were free of the rate cap, and of a new balance that they were then billed to | Scripted; 80 to 1,680 bytes on a balance of 0 |
| Phone and replica spent the last credit at once, and each refused the other's packet | 199,500 bytes for a balance of 200,000 |
| Downlink from any replica counted as an answer, so uplink data went to a dead one for ever | 3 of 900 seeds |
| The home repeated a challenge to a flood of attaches, and the phone that answered derived other keys | 3 of 900; two fixes that were each right alone |
| A phone forgot its flows when it attached again, and took a sender's repeat twice | 1 of 900 |
| Uplink on the air when a balance was set was billed to it, and not paid from it | 60 bytes, in 1 of 2,000 |
| A phone that detached with a ticket in hand came back | 1 of 3,000 |
| Leg 0's claim overtook leg 1 and fenced its frames | 52 ms of silence, against a limit of 50 |

**What was the checker's own error.** Downlink was counted once for a subscriber, so one SIM in two phones looked overbilled. A balance was judged after
its subscriber had become postpaid. And 100,000 events a second no longer meant that messages were breeding: with 50 ms of jitter on every link, 21 nodes
send 55,000 datagrams a second for as long as the jitter lasts.

**Allowances that were too wide.** The first ones excused any gateway that died during any fault, for all its life, and any phone that ended with
counts in hand. A review narrowed them to what that party could not hand in, and 4,000 seeds still passed. Removing the excuse for a gateway that had
just started needed one fix: a lone gateway now also leaves out repeats for its first 500 ms.

**Not cured.** Spends merge by maximum, which is exact only while the phone has paid for everything. Uplink that it sends before it hears of a new balance,
and what a SIM's last phone had not reported, are missing from its count: 3 seeds in 18,000, by at most 1,720 bytes. Billing such uplink to the balance
that the phone paid from should cure the first. Two gateways share no memory of packets, so a late copy can leave by both. A lease from the anchor would narrow that.
