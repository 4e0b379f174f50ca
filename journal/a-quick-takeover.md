# A takeover that drops no call

## A UE that only listens (3060)

The outside check had two IMS calls silent for 0.56 to 0.64 s, both ways, as an active member was killed or paused. Its record was lost.

**Wrong guesses.** Six late commits were suspects, since the run before had no such silence. So were the channel's 500 ms between two requests for a repeat, and SCTP's timer.
A sweep of 800 takeovers in handovers, with three replicas, the links' delays and 5% of loss, found nothing over 231 ms.

The check's callee only echoes what it hears. [A source's successor](calls-at-a-full-edge.md#a-frame-under-the-old-epoch-2575) held a commanded UE's downlink until it had fresh uplink, or for 500 ms. So the callee said nothing, and both ways were silent. A muted phone would fare the same. With such calls the sweep had 10 silences of 300 to 584 ms in 800 takeovers.

| what else could end the doubt | verdict |
|---|---|
| A shorter timer, as after a stall | Safe only if the successor has overheard N2, and it cannot know that. |
| A request on N2, whose answer shows any gap | NGAP has none that every gNB answers. |
| **The target's word that the UE has not come** | The successor already sends it a checkpoint, which it confirms. If the UE comes later, the target says so at once, and goes on by itself only 100 ms after that. |

The answer names the successor, since the channel also repeats those to its predecessor. It costs a handshake and a round trip between the edges. In 2,400 takeovers the longest silence was 189 ms with no loss, and 259 ms with 5%. If the target is out of reach too, the 500 ms remain.

Two later outside checks of the old code had three such silences, of 0.39 to 0.53 s. In the one whose events were read, the callee was waiting after its command, and its departure cut the hold short. That also fits the earlier IMS call of 0.42 s. The two other silences of that list are still not traced.

## A full edge (2576)

A takeover of 25,000 UEs silenced calls for 219 to 257 ms on a quiet machine. The loop's steps were timed in real processes, with `perf` beside them. That was on 12 processors for the whole lab, with 2,625 calls at rest.

| step | before, ms | its processor time | after, ms |
|---|--:|--:|--:|
| The age of a call's last frame | Up to 20 | | Up to 20 |
| Noticing, and the claim | 53 | | 53 |
| The lab repeats old notes | 3 to 16 | 11 | 0 |
| The index, and restoring the calls | 25 to 33 | 104 | 15 to 18 |
| Packets, until the first commit | 48 to 50 | 114 | 6 to 8 |
| Signalling, and the commit | 9 to 11 | 23 | 7 to 8 |
| Sending that | 17 to 38 | 30 | 1 |
| Further turns, until each call's downlink has left | | | 20 to 32 |

**The floor** is 73 ms, for the first two rows, or 93 where the outage's packets are lost and each call must wait for a new frame. Restoring and first frames take about 200 ms of processor time, which eight lanes could do in 25.
A call between two UEs of the edge then needs a trip through its core. So 100 ms is within reach only for uplink, and for a planned restart, which nobody has to notice.

**Wrong guess.** The idle UEs were expected to be the cost. Their index is 15 of the 104 ms, so 2 ms on eight lanes. To keep it out of the way would need a second index of the calls, and the first packet for an idle UE would ask for it anyway. It was left.
The time went into order. The first turn shed the whole backlog before it sent anything, and then one thread sent it all.

| change | longest silence, ms: uplink, downlink, between two UEs | case |
|---|---|---|
| None | 198 to 242, 177 to 227, 222 to 282 | Three pauses at rest |
| All lanes restore at once; uplink goes first, in short turns; restored calls ask and report over 200 ms; the lab drops its old notes | 102 to 123, 140 to 155, 177 to 199 | The same |
| Each of the first turns reads one socket; no collection; a mirror's heap is ready | 102 to 112, 123 to 138, 153 to 162 | The same |
| Without the last row | Under 100, 121 to 140, 140 to 150 | Three planned restarts |
| With it | All under 99 | The same |

Each row is one run, and other work on the packets' way landed between them. The changes of a row were not run one by one, but the trace tells them apart. The lab's notes were 10 ms of the gain, and are not the product's. Restoring at once gave 11 ms. The order gave about 65 ms for uplink, and 40 for downlink.
A collection took 77 ms of processor time in the catching up. A mirror has little that is live, so the runtime's own limit of five times that was near too. One that had only just started took twice as long over every step, on pages that it had never touched. It now keeps three times its records mapped, up to 160 MB.

| option | why not |
|---|---|
| Restore during the 50 ms, and undo it if the other member returns | It would now gain 17 ms. Every stall of 20 ms would cost 100 ms of processor time, just when that is short. |
| A shorter patience | At 10 ms a prototype had false takeovers. Nothing between was tried. |
| Put off only the report at a call's arrival | Tried. Its first frame then passed for the beginning of a call, which reports too. |

### A welcome behind the backlog (3140)

With the first of those rows, `edge-deaths` dropped 5 calls, at up to 343 ms, as a storm's source was paused. Their Handover Commands were in the last turn, which the successor sent again after 120 ms.
It had no keys for the target edge until 140 ms later, since the welcome waited in its socket behind the packets. So the target went on without the last state, and the downlink waited for the gateway. A welcome now has [priority](priority-queue.md). The same seed then passed, with 219 ms there.

That is what a UE has if it leaves just as its source dies: the target's 100 ms, and a round trip to the gateway. It is now the longest silence of that scenario.

### In turn, on 32 processors

`edge-deaths` was played by 1a09c4aa and by ed118fb5 in turn, on an EPYC. The second also has other work on the edge, of the same hours. The host was not always quiet.

| seed | before: withheld processor-seconds | dropped | silence: median, longest | after: withheld | dropped | silence: median, longest |
|---|--:|--:|---|--:|--:|---|
| 31411 | 0.5 | 99 | 236, 373 | 0.5 | 0 | 155, 218 |
| 31412 | 0.8 | 50 | 253, 327 | 77 | **14** | 165, 474 |
| 31413 | 14 | 15 | 236, 321 | 0.4 | 0 | 167, 238 |
| 31414 | | | | 269 | **301** | 254, 1,597 |
| 31415 | | | | 43 | **1** | 167, 319 |

**So two seeds of five passed,** which are the two that had their processors. The three others also broke promises (3144). Their records were not kept, so none is traced.

| seed | what broke | what it fits |
|---|---|---|
| 31412 | 62 bills had 6,135 bytes that were not delivered. | The calls that dropped were between cores for up to 382 ms, as the target was cut off. Forwarded packets that a long takeover loses stay billed. |
| 31414 | One bill had 88 such bytes. | The successor of the planned restart stalled 12 times in a second. |
| 31415 | `single_owner` 3 times, and `stale_rejected` 4, by 7 ms in the one example | That was at 32.74 s, as the source's paused member woke. See 2546. |

On 12 processors of another machine the scenario passed three seeds, 31401 to 31403, with 245, 216 and 232 ms. Each had a later commit than the one before.

[Five later runs](verdicts-of-the-release.md#after-the-last-change-of-code) dropped no call, and one missed the bound by 3 ms.

## A restart in place (1830, 947)

The lab's edges are all pairs, so both members were killed, twice, with 20,000 UEs and 2,100 calls.

| | calls dropped | longest silence at each kill, ms |
|---|--:|---|
| Before | 38 | 283, 310 |
| With the changes above, and no collection until the heap is prepared | 0 | 202, 210 |
| And the lanes' records opened side by side, in 11 ms instead of 23 | 0 | 147, 185 |

The case of 1830 kills only the active member, and starts it at once. In turn on the EPYC, neither commit dropped a call in two seeds. The median silence fell from 208 and 226 ms to 143. The longest was 279 and 286 ms before, and **297** and 204 after. The 297 was in a handover, and is not traced. That seed and another then gave 171 and 176 ms on the 12 processors.

The old process takes 30 to 50 ms to exit, and the new one about 35 to reach its records. Nothing shortens those on a busy machine but a process that is already running, which is a mirror.

## A history's cause, found on the way (3141)

`TestHistoriesHaveJustTheDropsOfStruckHandovers` failed once on this work's branch, with `the target dies` and seed 0. A history blamed the UE's radio, though the UE spoke to its dead target. Without these changes, 6db82bd0 fails so at other seeds of `-takes 30`, and at seeds 27 and 29 a UE loses its session. So the changes only moved the timing. The cause was fixed as 3191, and the lost session is 3187.
