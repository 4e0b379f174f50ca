# Bug 89: a storm on one small machine dropped calls, and broke two promises (partly fixed)

**Found by** the lab.

**How it showed.** On 8 processors a storm of a footprint dropped up to 3,700 calls. One larger run in five broke `revocation` and `atomic_handover`.

**The dropped calls** probably had the cause of [bug 88](bug-088-peak-drops-calls.md). With its fixes, `bad-day` dropped 443 calls in one run of five, where it had dropped some in about every second.
Later it ran nine times on 8 processors, and took 274 to 365 processor-seconds in 80 s. No run broke a promise. Eight dropped no call, the last six in a row.
One dropped 27, while other programs were taking a share of those processors and the phones ran 394 ms late.

## The broken promises

`overload-ends.yaml` brought both back. It puts five times their load on 8 processors, so a plane's node gets an eighth of one, and its loop turns every 100 ms.

**How it was traced.** Each node logged its queue, its lanes' backlogs and each batch of a feed. No socket overflowed. A bar reached the plane's leader in 0.6 s, and then was not committed for over 6 s.
The leader's `Bulk` lane to each follower grew to 2.8 MB, though its window was 256 KiB and the round trip 250 ms.

**Cause.** The mesh paces messages by credit, and kept at most 2 ms of it, or 4 KiB. That suits a loop which turns every millisecond. One that turned every 100 ms threw away most of what it had earned, so the log slowed just when it had the most to save.

**Fix.** Inside a core, a lane that was waiting for credit keeps all that it earned, if the loop comes back over 15 ms later. The window still bounds the burst. Other links keep the small burst, since they may be thin and carry voice.

| `overload-ends.yaml`, one run each | bars late, of the 80 in the overload | slowest bar | handovers that broke their promise | calls let in |
|---|---|---|---|---|
| Before, three runs | 65, 61, 65 | 16 to 18 s | 0, 0, 227 | 8,800 to 11,400 |
| Tried: capacity may be taken as low as 2,000 packets a second, and not 40,000 | 48 | 16 s | 0 | 11,700 |
| The fix | 25 | 12 s | 0 | 14,400 |
| The fix again, later, when the machine may have been faster | 0 | Not kept | 0 | Not kept |
| One more pair, in turn: before, and with the fix | 31, 26 | 13 s, 15 s | 0, 0 | 18,900, 18,600 |
| Half the rush, before and after | 0, 0 | 0.5 s, 1.0 s | 0, 0 | 10,800 |

The machine's speed varied much between runs, and the last pair differs little. So the fix is shown by its test and by the lane's backlog, which stayed under 400 kB until the elections began. It does not keep the promises at this load.

**Guessed wrong:** that the nodes shed too little. With the lower floor they shed nearly every call, and signals, probes and relaying still filled their share of a processor.

**Still open.** In the one run that was traced after the fix, round trips inside a shard reached 500 to 790 ms. That passes the election timeout, so some shards elected again and again, and their bars were late.
Only more processor time, or signals that pass the queue of packets, would shorten them. The second would let a ticket overtake its old epoch's data: see [overload-by-count.md](overload-by-count.md).

In every one of these runs the federation was whole 10 s after the rush had left: nobody was stranded, 800 phones attached, and none of their calls dropped.

**Cost.** After a stall, a node may send a sibling up to one window at once. With half the rush, three pairs of runs dropped 6,344, 0 and 168 calls before the fix, and 8,367, 212 and 0 after. The first pair shared the machine's caches with much other work.

**Test.** `TestReplicasThatAreShortOfProcessorTimeStillPassTheirLog` passes 1.87 MB/s, and 0.07 without the fix. `TestKnownAStarvedFederationBreaksNoPromise` is expected to fail, now and then.
