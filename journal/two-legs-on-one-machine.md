# Two legs on one machine

**Problem.** With two legs a call has twice the frames, and a quarter of them cross a relay. The aim was still 0.7 of 8f60866's processor time. It was missed.
With 16 of Tidewater's planes, three runs each in turn on Zen 3 with a busy host:

| | 8f60866 | two legs |
|---|---|---|
| Node CPU in 20 s | 207, 157, 212 | 285, 291, 310 |
| Gap p99.9, ms | 23, 18, 49 | 58, 116, 6,513 |
| Calls dropped, of 12,000 | 0 | 0, 0, 8,942 |
| The phones' lag p99.9, ms | 19, 7, 32 | 48, 191, 894 |

The gap follows the phones' lag. Each crowd now needs three quarters of a processor, because `sizing.crowd_frames` was chosen for one leg. Halving it is the next thing to try.
The whole of Tidewater overloads Zen 3 at both versions. 8f60866 dropped 24,575 to 29,962 calls, and two legs did not finish a shortened run within 100 s in six tries, all before the last change below.

## Where a plane's time goes

A fifth is system calls, 14% AES-GCM, 9% prefetching, 12% the control loop, 7% Go's scheduler and 4% the log's syncs. Nothing else is large.

| option | verdict |
|---|---|
| Prefetch in the serving sweep; no walk of a home's subscribers unless a lease has expired | Kept. They were 2% and 1% of their nodes' time. Not timed alone. |
| Log a plane's lazy commands every 150 ms, not 50 | Withdrawn. A scripted simulation then staged a grant late, and the saving was at most 4%. |
| ChaCha20-Poly1305, whose state is only its key | Not built. Its rounds would probably cost what the cache misses do. |
| AES-GCM of our own for short records | Not built. Perhaps 9%, for cipher code that nobody else has reviewed. |
| Packets on several processors | Not built. It adds work, and another shard does the same. |

## The mesh fed the overload

On a starved machine, 138 nodes with an eighth of the load, a plane's node sent 1,100 to 2,000 datagrams a second, of which about 100 had frames. A ground node lost 23 peers and began 7 searches
a second. Every late answer made a route silent, and each verdict brought probes, detours and searches, as single datagrams, which cost the most.

A node that has stalled three times in a second now waits 300 ms longer for a verdict, and probes no oftener than that. One pause changes nothing. In the mesh's own test a starved
federation then sends 75,553 datagrams where a calm one sends 90,043. The price is slower failover on a starved node, where the other leg must carry the call.

**Guessed wrong.** I expected that to cure a second symptom: a million phones attached in 42 to 60 s, against 19 to 22 at 8f60866. It did not.

The next suspect was the pacing of a spread core's log. Replicas at different sites had lost the 256 KiB least window, so waits for a processor could shrink it to 24 KiB. They have it again, and a
node's own wait no longer counts in its round trips. 400,000 phones then attached in 8.7, 9.2 and 14.8 s, against 7.1 to 9.0. That is not proof: the million was not run again, and a
comparison on a loaded machine showed no gain. The other suspect is the limit of 8,000 SUCIs a second at each node, which the largest home comes close to.

## The whole of Tidewater, on Zen 5

At 69a77a9, with the machine otherwise idle, a million phones attached in 20 s. Then the phones ran up to 10 s late, nodes shed 29 million packets, and all 30,000 calls dropped.
Nodes took 919 s of processor time and the phones 315 s. Shedding the second leg did not save it, probably because a phone still seals and sends both copies, and a node still reads them.
Having a phone stop sending the second copy when it is shed has not been tried. 8f60866 was not run beside it.
