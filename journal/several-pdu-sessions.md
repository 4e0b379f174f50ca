# Several PDU sessions under one epoch

## The problem

A phone that is set for voice needs an `ims` session beside `internet`, and an `sos` session beside both. An edge gave a UE one: a second request drew 5GSM #27 or #26, and an emergency request released the data session. The reason was that a core gives a session one address.

## Where the further sessions live

| option | cost | |
|---|---|---|
| A Baton session for each | Twice the grants, and one N2 handover could half commit | Not built |
| Several allocated addresses in one session | Touches the allocator, the anchors and the register of addresses: 117 files by a count of uses | Not built |
| One allocated address, and the others derived from it | Edges and gateways translate. Homes, anchors and serving cores do not change. | Chosen |

A spike of the third took 10 epochs and 4,549 datagrams for ten simulated handovers, against 10 and 4,547 with one PDU session. `TestAllSessionsMoveInOneHandover` now demands one epoch for each handover between cores, with three sessions in use. Nothing about ownership or billing changed, so there is no new model.

The derived address is the allocated one with other high bits. The range that is mirrored is not a setting: it is the prefix of the same length that holds every pool, and the file is refused if there is none. An offset from the first pool would have needed no such rule, but would move every address when that pool was removed.

## How a packet says its network

| option | why not |
|---|---|
| Guess from the far address, as the spike did | Between two phones both addresses are allocated ones, so IMS media could not go straight from one to the other. And a host could not be reached by two networks. |
| A field beside the packet | It would have to pass through every place that keeps a bare IP packet: a flow's held packets, the uplink that waits for a commit, the uplink that a frozen source passes on, and every checker's witness. |
| Two bits in the frame | Its first byte has no free bit. A longer header costs every voice frame. |
| The IPv4 header's reserved flag, inside the federation only | Chosen. All those places carry it with no change. |

One bit is enough for three networks, because an emergency session talks only to emergency destinations and an IMS session never does. The price is that an IMS needs a second address for emergency calls. It needed one already, since all traffic with such an address is free.

On the wire the flag becomes a form that no earlier release accepts: the bit of a note, with other bits set. So a `baton phone` of 0.7.0 refuses an IMS packet, where it would have taken a flag in the IP header for ordinary data. A tagged voice frame is no longer than a plain one. Each way in drops a packet that already has the flag: edge, gateway and native phone.

Only the header's checksum is mended. TCP's and UDP's are wrong inside the federation, where nothing reads them, and right again at the far end, which sees the original packet. That is why ESP and SIP need no help.

Without the setting there is no third range, so an emergency session shares the usual address, as it did. Its downlink is then told apart by its source.

## Paging and holding

A relayed phone held all its downlink or none. It now holds a set of networks, and says which have packets. So a released session pages nobody, and a lost tunnel of one session costs the others nothing. That replaced the flag that confined an emergency caller's downlink.

At first a UE that woke got only the bearers that had packets, as the standard allows. The project's own test UE was content. OpenAirInterface's was not (fault 1990): paged for `ims`, it started no user plane for `internet`, and did not when that bearer came 3 s later. Of 122,000 bytes that were billed, 121,000 arrived. So a new connection now gets every session's bearer, with those that are needed first in the list. That costs an idle bearer or two, of no guaranteed rate.

## Handovers

- Only sessions with resources move. The others stay in the context.
- What the target does not admit is listed in Handover Command, and released by NAS after the one commit, with #26 and 10 s to wait. The mark is on the connection, and not in the record. If a restart loses it, the session merely stays without resources, which TS 23.502 also allows.
- Handover Required is refused while a session's setup is unanswered. That answer may need a NAS message, and the context that has gone to the target is final. The gNB asks again a round trip later. Letting the handover go first would need a way to reject a new session from the target; it was not built.
- A UE is in one NAS procedure at a time. A release that meets another session's procedure is sent once, with no timer, where it used to end that procedure. A UE that misses it finds out when it next lists its sessions.

## With other people's UEs

Single runs, with real processes and no link delay.

| program | result |
|---|---|
| UERANSIM 3.4.0, with `ims` added by `baton apply` to a federation that ran | Both sessions. Pings and 300 kB of TCP passed with the P-CSCF, and nothing between the IMS address and another host. Paged for `ims`; released it, and kept its data. 1,400 bytes passed without DF, and with DF its kernel learned the MTU. |
| OpenAirInterface's gNBs and UE | Both sessions, through three N2 handovers between cores. Each had 600 of 600 packets, with gaps of 169 to 177 ms. After fault 1990 was fixed it used both after a page, and the downlink's bill was exact. |

## Packets over 1,300 bytes (fault 1841)

Downlink was never at fault: the gateway's interface has that MTU, and its kernel fragments or tells the sender. The edge has no kernel in the way, and dropped long uplink in silence. It now fragments, or answers with ICMP if DF is set.

Raising the MTU to 1,400 was not done. It needs datagrams of 1,522 bytes between nodes, and those fit no 1,500-byte link. The home's rules that used `session.MTU` now have a constant of their own, so that a later change cannot alter how old logs replay.
