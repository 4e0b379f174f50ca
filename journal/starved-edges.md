# What a starved edge does first

**Problem.** On a noisy host, `edge-deaths` broke `usage_exactly_once` for 113 UEs, `revocation` for 34, and `atomic_handover`. The audit had seen lost sessions and unbilled packets beside starved edges (2260, 2261).

**How it was reproduced.** `edge-deaths` with 8,000 UEs, and all six members on one processor beside busy loops. With one loop, nothing broke. With six, all three promises did: 725, 33 and 64 times. Each member printed where its time went, and the length of each queue, once a second.

## UEs went unserved (2571)

| what the trace showed | cause | change |
|---|---|---|
| 5 to 15 turns a second, of 100 to 300 ms | A system call returns up to 4,096 datagrams, and a turn could spend 40 ms more at each socket on dropping. | A socket has 5 ms, in parts of 48 kB. The rest waits for the next turn. |
| A source was idle with 6,000 messages unsent. | The mesh has 24 kB in flight, and its round trip was two of the target's turns. The priority queue was read once a turn, 64 datagrams at most. | The short turns. That queue is now read until it is empty. |
| Packets had 55 to 75% of the loop while every call had dropped. | Signalling's share was fixed, and its pieces were counted in messages. | The share grows with the wait of the oldest message or timer: 12% at first, 50% at 1 s, 75% at most. |
| 15,000 messages waited in an inbox, nearly all repeats. | After a gap, a receiver asked for all the rest again in each 500 ms that it spent on the messages behind that gap. | It goes by when a message came. This has no test. |
| Hundreds of handovers a second timed out. | The target prepared those that their source had given up. | No handover begins while 192 messages wait, and one has for 2 s. With no such count, the first handover after a cut was refused. |

| 42 s of it, with five loops; one run each | handovers completed | longest storm | slowest bar | promises broken |
|---|---|---|---|---|
| Before | 12,173 | 32.7 s | 9.7 s | `revocation` |
| With all the changes on this page | 15,832 | 14.6 s | 0.73 s | None |

Every call dropped in both. The changes were not run one at a time.

| option | why not |
|---|---|
| Raise the share by how long signalling has been unfinished, as before | A storm that fits is unfinished for 10 s. Only the age of the oldest work tells it from one that does not. |
| Count UEs that wake, and pages, in that age | 25,000 that wake at once would then cost the calls their time, and no promise is at stake. |
| Steer established calls' uplink to a socket of their own | The kernel steers a run of datagrams by its first, and a run mixes tunnels. Dropping a stale one costs only about 0.3 µs. |
| Let the mesh send an edge a larger burst after a long turn | Not needed once turns were short, and it would queue in front of calls on a thin link. |

**Wrong guess.** We expected the target's inbox to be the long queue. It was short, because the mesh could not fill it.

## A bar was late (2570)

A bar reached the edge at once, and stopped the packets. Telling the UE then waited in four places.

| it waited | now |
|---|---|
| For its timer of 500 ms, in a heap that ran up to 2.6 s late, and not at all in a turn that yields | Bars' timers and N3's have a heap of their own, which runs in every turn. |
| For its page through another edge, behind that edge's handovers | That note passes the inbox. |
| For the fetch that its answer began there: four crossings or more | The asker shows the answer to the holder, which says at once whether that UE is to be dismissed. |
| For the background restore after a takeover | A barred UE is restored with the urgent ones. |

## A session was lost (2261, 2207)

The audit showed it twice in its first run on two processors. Both UEs were refused 3.4 s after they had woken under another edge. Seed 19507 of the chaos of takeovers has the same cause.

A holder draws a new challenge after 3 s, or when it has been taken over. It then read the answer to the first, and took that for a wrong answer to the second. The fix of bug 2070 had the *asker* say whether it had put two challenges, and it had not yet. An answer now names the challenge that it was given to.

A second cause (2525) needs a holder that the mesh has given up, and an asker with no good copy. The asker refused the UE after three rounds. It now waits until it has missed that edge for 6 s. **Cost:** just after an edge has died for good, a UE with no copy registers again 3 s later.

## Packets went unbilled (2260)

In `edge-deaths` this was bug 2422: a starved turn had three to eight frames of each UE, and a takeover doubts a whole turn.

Reading the code found two more causes, which tests then showed. Neither was seen in a run. An Echo Response shares the edge's socket with the uplink. If that socket overflowed, the request counted as lost, and 20 ms or more of every UE's downlink came off the bill. If the answer only waited there for 600 ms, the gNB counted as down.

A second socket for answers lost. An Error Indication must not be overtaken by the answer that proves its packet, and the kernel would steer one that ends a run of datagrams with that run. So the edge asks the kernel whether it has dropped anything, and allows for its own wait. **Cost:** a cut of under 600 ms that meets an overflow is billed.

## The judge was wrong twice (2577)

**Texts.** Each receiver's mailbox was counted against its unread texts. In both runs, every one that was called lost had its place there: 688 texts, and 17 reports. The judge allowed nothing in the mailbox of a phone that is always served, and had one verdict for "late" and "gone". An edge that is behind delivers 50 SMS a second, and these were behind to the end.
"Late" is now the rule `texts/delivered`, which a roll call with no processor time leaves unjudged. The record has only each mailbox's count, so it does not show which texts those were.

**The overdraft.** The balance was 380,000 + 6,891 − 386,873 = 18, to the byte, so the top-up had been made once. Its home's leader changed again and again, and the client gave up after two minutes with a 503. The API says that such a change may have been made, and the judge counted it as not made.
The first reader was misled by the product's own words, "will not make the change now". They now say that it may have been made.
