# Level 4, checked from outside

A model that had written none of level 4 listed what the manual promises, recorded clients of real processes under faults, and judged the records with the [same checker as before](checked-record.md).
Each run had 18 nodes, two gateway nodes, 30 phones, five operators' desks, and a billing job that was killed every few seconds. It had three processors. The load is small: this says nothing about a storm.

## The records

| run | commit | seed | faults | broke |
|---|---|---|---|---|
| Two faults at a time, 150 s | 7fcc934 | 80417 | 50 | Nothing |
| One at a time, 130 s | 9d39e83 | 80419 | 18 | Two silences of one phone: [held credit](#what-broke) |
| Two at a time, wall clocks that jump both ways, new monotonic clocks at each start, 130 s | 9d39e83 | 80420 | 42 | Nothing |
| Level 3, and each node, gateway and phone starts as cd0bc24 or 7fcc934 at random; two at a time, 150 s | | 80418 | 42 | Four silences of one phone, and the text of 30 times |

The first three together:

| promise | rule | cases | broken |
|---|---|---|---|
| `single_owner` | An epoch is served by one core; an old owner stops | 2,016; 1,959 | 0 |
| `identity_and_address` | A move keeps the address; no two phones hold one | 1,440; 560 | 0 |
| `atomic_handover` | Service returns within 3 s of the last fault | 10,848 | 2 |
| `usage_exactly_once` | Each record is exported once; the bill is what was delivered | 3,434; 180 | 0 |
| `cut_off` | A cut-off core attaches nobody; it releases nobody | 21; 21 | 0 |
| `profile_order` | Versions rise | 7,875 | 0 |
| `revocation` | It holds after 5 s | 106 | 0 |
| Calls | One lost node or site drops no call | 48 | 0 |
| Packets | None is delivered twice | 625,362 | 0 |
| Credit | Service stops at the balance; all of it is usable | 362; 5 | 0 |
| The API | Requests are linearizable; a repeat gets the first answer | 18,001; 904 | 0 |
| 5G vectors | No SQN is issued twice | 1,771 | 0 |
| Recovery | A node is ready again within 45 s | 113 | 0 |

The checker's old rule for old owners and its [replacement](bug-426-old-owner-that-cannot-be-told.md) gave the same verdicts, since no run had that case. The replacement was too loose, and was narrowed.

## What broke

Each was traced in its record. Neither the checker nor a seed was changed for them.

| run | seen | cause |
|---|---|---|
| One at a time | A prepaid phone was out of credit with 17,100 bytes unspent, and silent for up to 6.2 s. | 16,800 were open to a phone that had been given new keys and then deleted. Credit came back in three parts, the last 15.6 s after the last such packet. The manual allows that hold, and the checker only up to 15,000 bytes. |
| Mixed releases | A prepaid phone was silent for 15.2 s after it attached again. | It had been restarted while its home was cut off. The manual holds its unconfirmed uplink for 15 s. |
| Mixed releases | 30 of 404 records that were read differ from their export. | An old node writes `16.08Z`, and the new job `16.080Z`. As times, all 404 are equal. |

Seeds 80417 and 80418 were each recorded twice. In the first attempts the shell that had started the load exited, and the four phones that the load had just paused died of SIGHUP.
Besides that difference in the times, what broke there concerned only those phones and one that sent to them. The attempts are not counted.

## The cases that first showed each fault

Of 130 cases that were chosen as likeliest to have been broken, 96 fitted in the time, each on two or three processors of its own. They cover credit, unasked traffic, bars, plans, tokens, changes, restores, thin links and alerts.
About a third ran at 7fcc934, and the rest at 1eb2466 with the fix below. None showed its old fault, but 101 could not be judged. These needed a change first:

| cases | what happened | then |
|---|---|---|
| 127, 134, 149 | `baton up` had begun to put a flag before a node's `--name`. Scripts that find a process by its command line hung, or passed without seeing a node. | **The order of cd0bc24 is back:** `TestANodesCommandLineBeginsWithItsDirectoryAndName`. They are right. |
| 101, 160 | They could not be set up. Each sends a phone over 1 MB that it never asked for, which [is now limited](bug-401-data-network-drains-credit.md). | With a plan that allows it, 160 is right, and **101 shows a new fault**. |
| 75, 163, 166 | They send such traffic too, so a pass might be blind. | Right with a plan that allows it |
| 171, 176 | An `amf` token now [needs its networks](bug-404-amf-token-names-any-network.md). One could not be set up, and the other was refused for that reason alone. | Right with `--network` |

**Fault 495, open: an overfilled link carries a third less data.** Case 101 first sends a phone 7 Mbit/s of UDP for 15 s, through a 5 Mbit/s link with a queue of 1,000 packets.
Of 11,250 packets cd0bc24 delivers 8,140, and 9d39e83 delivered 5,289 and 5,336. Some of the 8,140 only drain from the full queue afterwards. The case needs 6,000 to go on.
The likely cause is the [throttle](bug-392-signalling-shares-the-voices-loss.md), which halves data. That was not bisected. `TestDataThatOverfillsALinkWithALongQueueStillFillsIt` shows a milder loss on the mesh's simulated network, where data of one rank keeps 93% of the link, and of 16 ranks 86%.

The manual still listed the limit that bound tokens have ended. That line is gone.

## Not judged

- Standard UEs and edges: all of `gnb.md`, `edges.md` and `procedures.md`.
- `baton upgrade` itself, and finalising. Only old and new processes side by side were recorded.
- Storms at size, a call's moves with no fault near, on-board calls at a cut-off core, and fences at a receiver.
- Usage that comes over a week late, the dates in records, `--refill`, and PostgreSQL.
- Where phones may send, a gateway's probes, the throttle under calls, tokens that pass between nodes, and the erasing of a moved node.
- The other 34 chosen cases, those that were not chosen, and those that wait for over ten minutes.
