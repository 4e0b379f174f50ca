# Bug 401: anybody on the data network could spend a phone's credit

**How it showed.** 2,500 datagrams that a prepaid phone had not asked for spent its 2 MB.

**Cause.** The limit of [bug 121](bug-121-stranger-drains-credit.md) was only for other phones. It assumed a firewall behind the gateway, which nothing required.

**Fix.** One limit for all strangers, phones and hosts together. A host is answered once the phone has sent it anything but a refusal. Past the limit the phone has its replicas drop that address, with the note that it already used for phones. No format changed.

| where to judge | verdict |
|---|---|
| The gateway, as a stateful firewall | The downlink may enter by another node than the uplink left by, and the nodes share nothing. |
| The serving replica | Its state would have to move with the session, and data and voice take different replicas. |
| The phone | Chosen. All of a session's flows meet there, and it keeps the count. |

Addresses there can be forged, so three things are bounded that are not for phones:

- Answered hosts, to between 1,024 and 2,048. Only the phone's own sending adds one, so a flood displaces none. Hearing from one keeps it.
- Strangers, to 64. One that is forgotten only loses its refund.
- Free greetings, to 1 kB a second in all. Otherwise a subscriber could download free from changing addresses.

**Cost.** A comparison for each packet, and a search of a map when the host changes. A one-way stream from the data network now stops at 1 MB, unless the plan allows more. Three scripts of the simulation had such a stream, and their phones now ask first.
The other scripts were run with a panic in place of the refusal, to show that none had become vacuous.

**Second fix.** A host whose ping the phone's kernel had answered was no stranger. An echo reply now counts as a refusal does, and so does a later fragment, or a large ping would do. It costs a phone that is pinged every second its replies after 100 minutes of one session, unless it sends that host something or its plan allows more. `TestAHostCannotDrainAPhoneByPingingItFirst`.

**Third fix.** A sender that forged an answered host's address was no stranger. The addresses that a forger can guess are those of services: names, time, the web, push, SIP. A service replies only to the port that asked, so it is now answered only for that port.
That is all TCP, and UDP to a port below 1024 or to 5060. A later fragment goes with its datagram's first, and the service's own ICMP error with the packet that it quotes. A new question forgives only what its own port has cost, and no replica is asked to drop an address that is answered for some port.

| option | verdict |
|---|---|
| Answer every host by port | Written first. It cut off a stream that comes to another port than asked for it, as with RTSP, or a caller with a socket for each direction. The manual of 0.6.0 lets those run. |
| Keep a name server's ports as long as others | A phone that has made 2,000 queries would have 7% of its ports open to a blind spray. It keeps each for 20 to 60 s: see [bug 1541](bug-1540-what-answering-by-port-broke.md). |
| Take the kernel's refusal as the end of an answer | Kernels ration refusals, firewalls send none, and a bad checksum gets none. |
| Let an answer lapse with time | A spray renews it, unless a one-way stream does not either. |

**Its cost.** A stream that is asked for over TCP or SIP, and that the phone never answers even with RTCP, now stops at the plan's limit. A connection that has been idle during 1,024 others counts as a stranger until the phone answers it again. An edge answers by port only from level 5.

**What is left, and why.** A forger that knows the port, or the address of a host that the phone has answered whole, is no stranger. One that sprays all ports hits the few that are open. `TestAForgerThatKnowsAnAnsweredPortCannotDrainAPhone` is expected to fail.
No fix is possible: such packets equal in every bit those of a stream that the phone has asked for. Only the networks that the forger sends through can tell (BCP 38). A port on which the phone listens also answers whoever connects.

**Runs.** On real processes, a phone asked a time server once, and 16,000 packets came from that address to another port. They cost it 19,655,517 bytes under 0.6.0, and now 999,393, three times of three. It still got all of the server's own 1,000. The control cost nothing.
Without the fix the tests printed "it has paid for 20000000 bytes, where its plan allows 1000000" and "it pays for packets to 28232 ports of 28232".

**Tests.** `TestAHostCannotDrainAPhoneFromAnAnsweredAddress`, `TestAForgerHitsFewPortsHoweverManyNamesThePhoneHasLookedUp`, `TestAnAnswerCoversWhatBelongsToItAndNoMore`, `TestAPhonePaysForLittleFromOneThatItHasNotAnswered`, `TestForgedAddressesGetLittleFreeAndDisplaceNoAnsweredHost` and `TestAStreamStaysAnsweredHoweverManyOtherHostsThePhoneAsks`.

**Still open.** After a burst of questions a forger needs no port: [bug 1565](bug-1565-a-burst-of-questions-opens-a-host.md). The stream that is asked for over TCP or SIP, and stops, has no test that is expected to fail: its packets are those that the tests above demand be refused.
