# Receivers acknowledge

**Problem.** Service must stop on what was sent, since only the sender knows that in time. The bill is what arrived. Release 0.3 joined the two with [write-offs](write-offs.md), and kept a
replica's own count under the bill in case the phone lied. Both were wrong for honest phones:

| on 0.3 | delivered | billed |
|---|---|---|
| A group call | 159,200 | 285,632 |
| Downlink on a lossy radio | 778,800 | 866,032 |
| A node that hears and cannot send | 274,800 | 509,632 |

A gateway's death also lost its last batch, and a prepaid phone waited 15 s for credit that was lost on the way.

## Who knows what arrived

| option | verdict |
|---|---|
| More slack in the replica's count | Any constant is beaten by enough loss, and each byte of it is given to a liar. |
| Gateway nodes replicate their counts | A log write for each batch, and the sender still does not learn its loss. |
| The receiver tells the sender | Chosen. Two parties hold each count, and two roads lead home. The replica's count leaves the bill, and only [slows a liar](../docs/design/protocol.md#a-phone-that-lies). |

## Giving back a loss

| option | verdict |
|---|---|
| Keep *spend = sent*, and send refunds | Spends merge by maximum, so a refund is a second count that must travel everywhere with the first. |
| Acknowledge packets by number | State for each packet at both ends. |
| Store only what was *taken*; keep *open* bytes in the phone; close a flow up to a number | Chosen. The stored figure still only rises. Sent less taken, at a mark below which the receiver takes nothing more, is a lower bound on the loss, and exact once the sender pauses. |

If the receiver has gone, nobody answers the close. The phone then asks the home for that receiver's count, 4 s after a gateway has gone and 15 s after a phone. One that is only silent may still
be taking packets, and is waited for 10 minutes.

## Cost

10,000 phones for 20 s: 10% in calls, 20% with data, 30% prepaid. One run each, on a busy machine, where processor time varies by about 10%.

| | nodes' processor seconds | log writes at the home | radio, MB | feeder, MB |
|---|---|---|---|---|
| 0.3 | 14.3 | 496 | 573 | 365 |
| Acknowledgements as messages of their own | 15.2 | | 636 | 398 |
| Riding on downlink voice (chosen) | 15.8 | 60 | 615 | 394 |

## A phone lost with its replicas

Reports are saved every 10 s, because the phone has them too. The simulation switched a phone off as its whole shard died, and up to 10 s went unbilled.

| option | verdict |
|---|---|
| Document it | It takes two faults, but a plane's death makes people restart their phones. |
| Save every second | Ten times the counts at the home. |
| Log a draft every second in the serving shard, and send it home only if no reading replaces it | Chosen. With 15,000 phones: 18.9 and 16.0 processor seconds against 18.2 and 17.2, 63 writes at the home either way, 10 to 30 MiB more. The serving log's bytes grow. |

## Guessed wrong

- **The home's total as a gone receiver's count.** The total lags on other flows, which hid what that receiver had taken. The home now answers for the one count.
- **Saying "no credit" only when nothing is open.** A call went silent for a tick first, and then flapped as crumbs came back: 9 calls dropped in `uneven-paths`.
- **A hold on every attach.** A phone that remembered its spend had its open bytes counted twice, and could not use its whole balance. It now says that it remembers.
- **Asking the home about a phone's receipts as soon as about a gateway's.** They wait up to 10 s in a replica, so the phone spent them again.
- **Taking the home's first answer as final.** In the audit a receiver's plane was dead for 14 s, and the sender overspent 1,366 bytes. It now asks again for 10 minutes, and spends what turns up.
  Waiting those 10 minutes would be exact, and would hold an honest phone's real losses as long.
- **One word of "I remember" at a time.** The home kept only the latest attach's figure, so a word that a second attach overtook was ignored, and the phone paid twice for its last second to another phone.
  The audit found 5,075 bytes that nobody could use, and 7 of 40 simulated phones that attached six times lost up to 4,600. The phone now states the difference, and the home takes it once for each earlier session.
  Most of those had begun a session that they never heard of. Ignoring the sessions in between mended that, and would have given back what another device had spent, so the phone names its own.
- **Somebody is there to take an acknowledgement.** Not after a detach: a gateway that was killed 160 ms later took the last frames with it. Cutting a batch whenever a flow pauses would be ten times the home's log writes,
  and a phone that waits before it detaches does nothing for a deletion. So the anchor returns the acknowledgement, and only that hurries a batch.
- **A replica sends until 256 kB are unacknowledged.** A phone that was not heard took many seconds of voice, and was then switched off. A replica now also stops after 950 ms without a report.
- **One replica's 950 ms bound the phone's.** Each replica has its own, so the one that stood in for a dead one sent for a second more: a scripted call had 5,880 bytes unbilled where 3,060 are allowed.
  Only the phone sees all replicas. It now takes no packet once it has doubted for 300 ms that it is heard, until a record says that it is. It doubts when a replica that does not hear it
  asks for a report or sends data in place of leg 0, and when it gives a core up. Doing so only while it searches mended nothing, since each request for a report kept it from giving up.
  Sparse traffic still exceeds the second: at one packet every 2 s, two go unbilled (four before), where one is allowed. The packet after a pause would have to wait for the phone's report, which was not tried.
