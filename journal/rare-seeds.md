# Wrong answers on rare seeds

**Problem.** Of 10,000 seeds at `84fdf90`, nine failed: six packets went out twice, two bills were short, and one phone never saved its counts.
An earlier 10,000 had two overspent balances. Each was one of a few kinds.

## A copy that outlives a gateway's memory

A gateway that has restarted or taken over has no windows. It left out second legs for 60 ms and repeats for 500 ms, timed from their *arrival*.
Any link that held a copy for longer defeated that.

| option | verdict |
|---|---|
| Longer timers | Links stall for seconds, and every call would go without its second leg for as long. |
| Drop a late packet at the hop that sees it | Loses data in every stall, to guard against a rare change of gateway. |
| A challenge from the gateway to the phone | Exact, but adds a round trip over the feeder to the silence of each takeover. |
| Ask the anchors what they have passed on | The anchor replica is lost with the gateway when a site is. |
| Carry an age | Chosen. Each hop compares the sender's clock with the quickest that it has seen. A packet on time costs no byte, and a radio datagram four. |

That left two in 12,000. In one, a radio link was slow from the first datagram that the replica heard, so nothing seemed late. A gateway
therefore also refuses the earlier numbers of a flow that it meets in the middle. In the other, a gateway *returned* while a call's second leg was the quicker.
That only looked rare: a script with such legs doubled a frame in all six timings. Leaving out 60 ms at the return would have lost frames of every call, so the stand-in is warned instead.

## Credit

**A phone that hears late of its balance.** The replica carried its uplink and billed the new balance, and the phone paid only for its last 30 ms. The replica's own count
covered the rest until a voucher from the other leg replaced it. The first script passed without any fix, because it had no handover. Billing the old balance would let a phone choose its account, so the replica refuses, and the phone repeats.

**A SIM in another phone.** An owner saves its readings after it has surrendered, so the new session began from a stale spend, and the maximum swallowed the correction.

| option | verdict |
|---|---|
| Hold back half, as for a silent owner | Not enough for a small balance, and locks credit up at every attach. |
| Put the spend in the surrender | The best under a slow link. But only the packet paths know it, so it takes a second log entry, and old entries must still make the same stream. |
| Drop the claim, and let the phone ask again | The old phone resumes meanwhile, and the two can go on for ever. |
| Keep the claim, and grant it a second later | Chosen. A count that is over a second behind its surrender is still missed. |

## Phones that stayed silent

A phone that found a core after an outage waited 900 ms to report, and was switched off first. An idle one whose core had lost it
repeated its report for ever, because a report expected no answer. And two replicas could each think that the other carried a phone, so that neither told it of a surrender.

## The mesh

Four chaos seeds in 1,000 left two nodes apart, and those that were traced stayed so. Both ends knew a working path of two relays. The likely cause is that each
tried the paths that the other's probes came by, and that these displaced one another from the three slots within a round trip. With that forbidden, none of the 1,000 fails.
