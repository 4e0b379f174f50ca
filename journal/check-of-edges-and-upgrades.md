# Edges and upgrades, checked from outside

A model that had written none of the code listed what the manual promises of the features of 0.6.0, and used them on real processes under faults. This covers much of what the [last check](check-at-level-4.md) left out.
The binary was decaa5b. The lab's runs used 7c19d2c, since decaa5b's lab has no standard UEs. Each case ran once, unless a count is given. The largest had 1,500 UEs, so this says nothing about a full storm.

**The record.** UERANSIM and PacketRusher ran unmodified in qemu. In most runs each UE had a call and 10 kB/s of data each way. N3 and the gateway's interface were captured, and each address's bytes were compared with its exported records.
The lab and the audit judged their own records.

## Promises and verdicts

| promise | what was done | verdict |
|---|---|---|
| One lost node drops no call, and a handover keeps the address | PacketRusher: 8 calls, 338 N2 handovers, 9 nodes killed and 3 paused in turn | Held. No gap over 300 ms on either capture, and no copy. |
| | Lab: 1,000 UEs, 5,000 moves, with an empty disk, a lost site, a killed gateway node, a cut crosslink and a paused leader | Held. None of 120 calls dropped; the longest silence was 141 ms. |
| One bad link drops no call | Lab: 30% loss on the crosslinks and 3% on all links, 800 UEs | **510:** 110 of 125 calls dropped, and 111 sessions were lost. Baton's own phones dropped none. |
| A slewed clock drops no call | The audit's `uneven`, seed 1, 1,100 phones | **505:** 87 silences, up to 4 s. cd0bc24 passes. |
| A handover commits or leaves the old owner serving | Lab: the target edge is killed or stopped for 1 s as UEs arrive | **507:** 25 UEs unserved for up to 10 s (2 of 2). **508:** NAS messages that did not decipher. |
| | PacketRusher: the target edge paused, its core dead or draining; the source's core dead | Held |
| No stale epoch is taken | Lab: a plane cut off in a move, with detaches, bars and new plans | **506:** 2 profiles were taken 37 ms after a commit. No packet was. |
| No address is doubled | Lab: a pool of 1,000, 2,402 attaches, edges killed, homes' leaders on old disks | Held in 8,380 cases |
| The bill is what was delivered | Edges killed, restarted, paused and revoked; a move with no handover; deregistration; a UE switched off | Equal to the captures, to the byte |
| | A gNB killed under a download of 5 Mbit/s | **504:** 5.8 MB were billed that no gNB took. |
| Service stops at the balance | Prepaid UEs ran out, also in handovers; a top-up | Held: 16 to 888 bytes were left. UERANSIM was back at once after the top-up. PacketRusher asks for no new session. |
| A bar, delete, new plan or new key holds within 5 s | During handovers, and at a revoked edge | Held: packets stopped within about 0.1 s. |
| | Lab: idle UEs barred while their core was cut off past its lease | **509:** 14 were not told for 16 s or more. |
| A revoked edge is shut out | It ran on from a directory of its own | **512:** it carried its UEs to the run's end, 50 s later, and they could not be handed over (2 of 2). |
| Commands say what is so | `credentials renew` of a running edge; `status` beside a dead plane | **[511](bug-511-renewal-cuts-off-a-running-edge.md)**, **[503](bug-503-edge-blamed-for-its-core.md)** |
| An edge keeps its UEs | Through its restart, that of every node, and 26 s with no home under a lease of 20 s | Held. After a planned restore they registered anew. |
| An upgrade drops no call and loses no record | 6 old and new phones moving every 3 s. It was killed half way, run with a node down, taken back, taken forward and finalised. | Held, but for the 1.5 s in which the only gateway was restarted. A repeated top-up counted once. |
| Its documented steps work | The way back after `finalise`; an old billing job | **[501](bug-501-no-way-back-after-finalise.md)**, **[502](bug-502-old-billing-job-stops.md)** |
| No record is delivered twice | `--take-over`, a rollback and `--refill`, a restore | Held, but for **[500](bug-500-refill-of-a-place-that-was-left.md)** |
| Late usage is billed, and dated | On-board traffic at a cut-off plane that then died for a minute. Meanwhile one subscriber was deleted and the home restarted. | Held, to the byte and the second |
| Wall clocks decide nothing | The audit's `clocks`, seed 1 | Held |
| Private networks are closed; a gateway with no way out says so | 250 packets; then no route, no forwarding, a flushed ruleset, a firewall that drops all | Held. 211 kB were billed that did not leave, which is 0.9 s in all for three faults. The manual's delays allow about that. |
| A token gets keys only for its networks | Nausf and Nudm, before and after `token bind` | Held in 24 requests |
| Files of satellites are read or refused | 125 variants of a TLE, a CSV and a JSON file, as editors and spreadsheets save them | 94 gave the expected result and 31 were refused. None was misread. |

## Fixes that had not run on real processes

| bug | trial | outcome |
|---|---|---|
| 362 | The audit's `uneven` with the seed that found it | No overspend beyond the allowance. It was rare before, so this is weak. |
| 375 | A gateway node was moved, and its old process and a ground node came back with the old file | The old process got no packet. The bill was exact. |
| 377, 401 | Floods from a phone that attached four times, and from a host | Each cost its victim 1 MB. |
| 383 | The target's leader killed in 8 unforeseen windows of 2 s | None of 150 calls dropped. |
| 385 | 80% loss at a home's leader, four times, under 6 moving calls | No uplink was silent. Two phones lost over a quarter of their uplink bytes, probably data that stayed on that replica. |
| 399 | An unbar with an old `if_version`, through the API | 412, and the bar stood. The console was not used. |
| 418 | Port 5060 on a plan of voice alone | Carried, and another port was not. Of two datagrams of 1,000 bytes, 2 ms apart, the second was dropped. |

## Whose fault

**PacketRusher's lost downlink is its own.** It sends Handover Notify right after it has asked the UE to move its tunnel, and does not wait for that. At one handover in 2 s, a UE missed about 0.6% of the frames that were on N3. Those are billed.

**So are the UEs that answer no ping after a move.** 35 of 962 stayed mute. Each one's pings were on N3, from the new edge. PacketRusher logged `tunnel MTU: interrupted system call` for the two that were examined.

**UERANSIM** keeps its PDU session after 5GMM #9, registers afresh, and asks for no new one. So five UEs whose edge had died had no service a minute later. The manual now says so.

**505 is the throttle of [bug 392](bug-392-signalling-shares-the-voices-loss.md).** A clock that gains a twelfth looks like a queue, which passes 300 ms after 3.6 s. The first silences began about 4 s into each slew.
A trial took from the queue whatever the round trip lacks. The audit then passed, with a longest silence of 102 ms, but two of the mesh's tests of thin links failed. It was not kept.

**One wrong bill was the checker's:** [513](bug-513-lab-takes-unmarked-voice-for-copies.md).

## After the first fixes

At 88f3133, once each:

- The refill of 500 is refused.
- A killed gNB is sent 47 kB, where it was 5.8 MB.
- The scenarios of 506, 507 and 508 break no promise. An edge that is away for 1 s still drops its calls.
- PacketRusher's first run holds as before.
- 509, 510 and 512 still show. 506 came back in the scenario of 510 at 4f49f60, so it is not known to be fixed.

## Seen, and left

- An edge that was paused for 6 s then sent all the uplink that had waited, voice too. It was delivered, and billed.
- An edge that is stopping takes a new association and ignores its NG Setup. That cost PacketRusher a second.
- Twice a paged UERANSIM UE answered no ping, and one of those was billed. Neither was traced.

## Not judged

- Uplink bills across a gateway's restart by the captures, which missed its first 0.7 s. Those of the upgrade were compared only with what the phones sent. The trial of 375 has a killed gateway, counted by the kernel.
- A standby edge's rescue by itself. In one lab run with an edge dead for 20 s, 97 sessions were lost. Many UEs there had little credit or a new plan, for which the manual promises no rescue, and they were not sorted out.
- The first ping of the manual as written, which needs a kernel with SCTP; systemd; several machines; PostgreSQL; usage that is a week late.
