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

**What is left, and why.** A sender that forges an answered host's address is not a stranger. `TestAHostCannotDrainAPhoneFromAnAnsweredAddress` is expected to fail.

| option | verdict |
|---|---|
| Answer ports, and not hosts | A forger off the path would have to guess one. But a stream that is asked for on one port and comes to another, as with RTSP or SIP, is the same packets as the forger's. The manual of 0.6.0 lets it run. |
| Take the kernel's refusal as the end of an answer | Kernels ration refusals and firewalls send none. And the replicas would then drop the true host's packets too, so a forger could cut a phone off from its name server. |
| Either, against a forger on the path | Its packets equal the host's in every bit. Only the networks that it sends through can tell (BCP 38). |

A port on which the phone listens answers whoever connects. A flood from over 64 addresses passes the replicas, and the phone that drops it seems to deny its downlink: see [bug 377](bug-377-stranger-attaches-again.md).

**Tests.** `TestAPhonePaysForLittleFromOneThatItHasNotAnswered`, `TestForgedAddressesGetLittleFreeAndDisplaceNoAnsweredHost` and `TestAStreamStaysAnsweredHoweverManyOtherHostsThePhoneAsks`.
