# What a phone pays for from a stranger

**Problem.** A phone pays for its downlink, and packets between phones pass no firewall. One phone sent UDP to a closed port of another, and 20 MB of prepaid credit was gone in 5 s.

| who refuses | verdict |
|---|---|
| The serving replica | It would start again from zero at each handover, and forget that a one-way stream had been answered. |
| The phone | Its memory lasts for the session. But its replicas would count what they sent, and the home would slow the victim as a liar. |
| The phone, which then tells its replicas | Chosen. Only a radio round trip of the flood is sent in vain at each core. |

The kernel answers a closed port by itself, so a TCP reset or an ICMP error is no answer. An echo reply is one, since a firewall on the phone can stop that.

The plan's field had to go into stored streams, which have no format number. It follows a spare bit of a byte that held a flag, so a plan without it has the bytes that it always had.
