# A second checker

## The problem

The lab's checker grew up with the code, and judges only what its own crowd records. Both could miss the same things.

## Options

| option | verdict |
|---|---|
| A new checker for the lab's history | Rejected. It would inherit the crowd's workload and the lab's faults, which are rules for whole cores and whole nodes. |
| A new phone as well | Rejected. It would double the access protocol, and its own bugs would drown the findings. |
| A new recorder on the product's phone and gateway, which also reads radio headers | Chosen. It sees what the phone discards, and needs only a federation's directory. |

The checker learns of faults from a short list and never from the nodes, whose word is what is in question.

## What it found

| fault | how it showed | what was done |
|---|---|---|
| The home granted an attach at a core that the phone had left, and ignored the phone until the challenge expired. | One attach of 9,409 took 13 s. | The phone starts again when its core goes, and the home refuses the stale response. |
| A call resumed through a dead replica, and waited 250 to 375 ms to try another. | Silences of 313 to 360 ms | It tries every 70 ms at first. |
| A replica that was cut off from its own shard kept its phones for the 3 s of its forwarding lease. | 65 silences of 0.4 to 2.3 s in 12 partitions | It stops after 50 ms with no majority in reach. The same run then had none, and the longest was 141 ms. |
| Packets that were refused for lack of credit were repeated in a handover, unbilled. | 616 bytes | The phone does not repeat them. |
| A leader that gave way because its disk had stalled applied nothing for 3 s, and went on forwarding. Raft ignores an append that starts below the commit index, and the new leader repeated its first until the slow disk acknowledged it. | 20 silences of up to 1.9 s | The follower trims such an append. Giving up the forwarding lease instead still left 460 ms, and broke the test that a stalled disk keeps forwarding. |
| A plane that reached only the minority of a split shard took its answers as proof of the route, and sought no detour. | 97 silences of up to 6 s, and 90 phones unserved for over 5 s | A node that is not ready no longer vouches for the route. Both counts fell to 0. |
| A subscriber who was deleted in mid-attach was told that authentication had failed. | 2 refusals, from a challenge made with the erased keys | The home refuses it as unknown. |

The third has a price: with two replicas of three paused, the last stops at once. Only withdrawing its claim to be ready would
have avoided that, but it would have gone on answering its phones' probes, and they would have stayed.

Two findings are left as limits:

- A node that reaches its shard and not the gateway, or not the phones, loses its share of the calls for as long as that lasts.
  Peers choose a replica by whether they reach it, and not by whether it reaches the next hop. The [gateway's case](half-connected-nodes.md) and the [phones'](mute-nodes.md) have since been fixed.
- For 3.1 s after a source loses a replica, its requests for grants queue behind reports that wait for that replica. A move that
  was not foreseen then ends in a surrender and a resumption.

## Rules that were wrong

| first form | why it was wrong | now |
|---|---|---|
| No address is held once every subscriber is deleted. | A deleted subscriber's session is parked for 35 minutes, since its phone may not have heard. | On every replica, each address is free or a session's. |
| Every delivered byte is billed, unless a node crashed. | A repeat is never billed, and a fault can destroy its original. | Packets within 250 ms of a handover are excused during a fault. |
| A failover shows as a change of carrier. | A carrier can crash and come back under the same name. | A crash at the carrier's core counts too, and a failover explains only the last second's traffic. |
| Any fault excuses all packets near a handover of either end. | Too loose: a fault of a plane that covers neither end destroys nothing of theirs, data from the far end has no copies, and a partner's move repeats no uplink. | Only packets that can be copies are excused, and only for a fault on their path. Six records give the same verdicts under both forms. |

The excuse cannot go altogether while only originals are metered: `loners` leaves 27,115 bytes unbilled with no crash.

## The two cases that `349f044` broke

Both were of `bytes_at_least_delivered`. Neither recurred at `8a818e9`, `e618625`, `89a279b` or `d69f801`, in one run of each schedule at each.

| run | unbilled | cause | what was done |
|---|---|---|---|
| `halves`, before its first fault | Four voice frames, 352 bytes | A call with no credit was topped up in mid-handover. The source refused the originals, and the target delivered their copies. | `5bf25c4` gives a copy its original's fate. |
| `crashes` | One uplink packet, 65 bytes | It fits a packet that went to a dead replica of the target, and then to another as a repeat. The schedule noted a 2 s death as an instant. | The schedule notes the 2 s as `hurt`. The product is unchanged, and the manual lists the loss. |

## Nodes that lose the phones

`mutes` passed at its first run, with a longest silence of 183 ms. To show that it can fail, it was also run on `cabfbcb`, the commit before the fix: 209 silences, of up to 5 s.

Its first fault drops only what three nodes send to the phones. Judged without that fault's excuse, four phones are short of uplink, by 94 to 226 bytes. In three the shortfall
is exactly one packet, which first arrived just after a handover whose ticket came from a sibling of the mute carrier. The likely cause: the carrier had released and no longer
metered, its ticket was lost, and a sibling's word settles nothing that was sent to the carrier, so the phone called the packet a repeat. The rule excuses it, as a copy in a fault.
The manual now lists this loss. At `8a818e9`, 95% of the run's unbilled bytes were uplink.

## A second reading of two changed tests

Both changes are in `29958c1`.

| test | verdict | evidence |
|---|---|---|
| The simulation's 300 further seeds | As strict | Seeds 1 to 600 give the same digests under the old harness and the new. At `8a818e9` they reach all 27 rare branches by themselves, `dropped_profile_behind` in one seed. 15 of the 300 reach it. |
| The idle phone's probe | Weaker | The old test saw a probe of every replica, and the new sees only that of the carrier. An idle phone that never asks the others passed the tests of `internal/phone` and `internal/sim`. Also demanding `probedAt == due + carrierFirst` catches it. |

`c1f07fa` adds that demand, and the test is again as strict as at `cabfbcb`. It fails for a phone that never asks the others, asks them 1 ms late, or skips its carrier.
