# Renunciation: letting a phone end its own epoch

**Problem.** Only the source could end an epoch. When a plane died its phones waited 63 s for its lease, under a healthy core: `lost-satellite` dropped 2,595 of 2,625 calls.

## What wakes the grant

| option | why not, or why |
|---|---|
| The target and the anchor each hold a digest of the phone's secret | The anchor would need a feed entry for every grant, which may arrive after the waking, and the proof would have to ride on frames beside the ticket. |
| The phone holds the ticket key | It could forge the proofs of surrenders too. |
| The offer carries the locked ticket, and the phone opens it | The target could not tell a renunciation from a release, and the home must know: only after a release has the old owner stopped. |
| **The target holds the ticket, locked under the phone's secret** | Chosen. The anchor and the frames are unchanged. The lock lies in the ticket's own field, which a dormant grant did not use, so it costs no memory. |

Offers are in the clear, with a MAC under the grant's key. A sealed one would need a counter for an epoch that has no bearer yet.

## What the first design got wrong

| found by | fault | cure |
|---|---|---|
| Review on paper | A parked session, or one whose owner had expired, was still resumed by the home's word. The phone might be on a grant that the home did not know to be awake. | Every resumption with no proof gets a spare (`SPARE_ONLY`). |
| Working the model | Ignoring the waking of a withdrawn grant seemed safe, since the phone asks again. But a spare replaces its core's earlier epoch, so the home would recall an owner that holds nothing, for ever. | That waking parks the session (`WOKEN_TOO_LATE`). |
| An old test: 311 to 451 ms of silence | A phone asks for a surrender, loses cover before the answer, and wakes a spare. The surrender's report then withdrew it. | A surrender leaves a spare open, and a phone that asked for one is not offered the planned grant. |
| Seed 3469, one in 3,400 | The phone missed its ticket and woke an aborted grant, while the home woke the released one: two valid epochs. I had first written this into the model as an exception. | The home wakes a released grant only when no earlier one can be awake, and the source repeats its report (`WAKE_LAST`). |
| A new test: 530 ms for a 100 ms fade | A neighbour that was still waiting for its first lease told the phone to wait for the home. | It says nothing, and a call stays at most 160 ms. |

An attach in place of a session kept its address, which a cut-off grantee might still serve. It now takes another. A fixed address waits, which is worse than before when the
grantee is dead, and is the price of "no two sessions hold one address".

Still allowed: a phone wakes a grant, loses its memory before the home hears of it, and attaches afresh. The old session may then be served, on its own address, until its core gets the Drop.

## The way back

The target may die between READY and the phone's arrival, or just after it.

| option | |
|---|---|
| Stage it when the target confirms | Confirmations are lazy, so it comes about 600 ms after the move. By arithmetic, half of the calls that have moved when `lost-satellite` strikes would have none. Not built. |
| Reserve one with every grant | 56 bytes or more for every phone, for the one in ten that is in a call. Not built. |
| **Ask when the window opens** | Chosen. All calls ask at once, so it takes few log writes. |

In `one-storm` with 10,000 phones, 1,000 calls and a 20 ms retune, the homes wrote 123 log entries with ways back and 106 without. The gap's p99.9 was 21.9 and 21.4 ms.
Processor time (15.5 and 20.4 s) was within the noise of a busy machine.

Its life was first counted in sweeps, and lasted 0.5 s in a small shard. The phone now says how long its core covers it, which also works for a move that no plan foresaw.

## Where the time goes

`lost-satellite`, with a 20 ms retune. Downlink is the slower way, since the anchor must hear of the move.

| | commit | phones | longest silence |
|---|---|---|---|
| Probe after 40 ms of the whole core's silence; give up 25 ms after the answer is due | 374b526 | 2,500 | 227 ms |
| Probe after 30 ms of the call's own silence and 20 of the core's; 20 ms; the asked core has the anchor copy voice at once | fe686eb | 5,000 | 188 ms |
| The same, on 32 quiet cores, seeds 13 to 15 | fe686eb | 25,000 | 194, 188, 184 ms |

Of the 188: 75 to give up, 20 to retune, 5 to ask, 25 to the anchor, up to 20 for its next frame, 29 down, and the rest in turns.
I had forgotten that the core stays on the air for up to 20 ms after a call's own last frame.

The wait for an answer follows the radio's round trip, which pings time. Timing the answers to probes would not do: on a slow radio they overlap, and read too short.
A radio that has not been timed counts as 110 ms. So a lone phone that follows its partner into a dead target can make the call silent for longer: 287 ms was seen, when that wait was 145 ms.

Keeping the voice that reaches a source after its release spares a returning call the wait for the anchor. In the fault table at 800 phones, a dead target under a 100 ms retune
went from 147 calls dropped to none (299 ms), and dead radios with a 25 ms radio from 45 to none (291 ms). Neither has any margin.

With no grant staged (`unforeseen-death`) the home's two log writes come on top. On a busy machine, a call that waited 110 ms for them went back to its dead core just too soon: 291 of 525 dropped.
With 160 ms, 90 dropped, and with the anchor told as the spare is staged, 96, but the longest silence fell from 322 ms to 303.
On 32 quiet cores 44 dropped, at 304 ms. That case is not solved.

## A whole footprint at once

Those runs had several crowds, and nodes that turned every millisecond. With cheaper nodes that turn every 3 ms, the same scenario at full size failed in three ways that 5,000 phones never showed.

| commit | seeds | silence p99.9, ms | dropped | what was wrong, and the cure |
|---|---|---|---|---|
| ffa1e1a | 16, 17 | 228, 428 | 0, 399 | Every call repeated a dozen late frames on both legs, again at each retry. Offers queued behind them, so calls went back to the dead core. They now skip that voice, and wait at a core that answers others. |
| 0c597f4 | 15 to 17 | 188, 240, 196 | 0 | I took the 240 for a slow ping that delayed every call, and kept the quickest of several. That was a guess, and more probably it was the next row's fault. |
| d6f9037 | 13 to 17 | 281, 209, 287, 810, 767 | 2, 0, 1, 689, 1,064 | No death cost over 201 ms. But when the dead target came back, all calls were asking every 250 ms, and moved in that time. They now ask every 2 to 4 s. |
| bacf367 | 13 to 17 | **194, 191, 184, 184, 193** | 0 | |

In `overload`, with 16,000 calls on one shard and ways back staged, no phone left its core without a ticket.

## A fade costs more with two cores

A phone cannot tell a fade from a death. Under one core nothing changed, but for a quicker return: within 103 ms of the end of a 3 s fade, from 345.
Under two, a call leaves after about 50 ms. If the neighbour offers, it moves, and is silent as for a death, even if the fade was shorter. If not, it is back within 160 ms of the fade's end.
