# Why each limit stands

The manual once gave a reason beside every limit. An operator needs the bound, and the reasons had made that page twice as long, so [the limits](../docs/reference/limits.md) and [what is not protected](../docs/reference/security.md#what-is-not-protected) now state only the bounds. The reasons are kept here, for whoever sets out to lift one. [A second reading](second-reading-of-the-limits.md) tested those that claim that no core could do better.

## Standard phones and gNBs

| Limit | Why |
|---|---|
| No commercial gNB or phone has been tried. | It has been tested with OpenAirInterface, UERANSIM and PacketRusher. 5G procedures lists what is supported. |
| There is only IPv4, with one session for each subscriber and an MTU of 1,300. | A session is known by its address, and a packet must fit in one datagram between nodes. |
| Calls need your own IMS, and no handset has been tried. A prepaid call is paid for in bytes, and a bill has its seconds but no number. An emergency caller is located only by its cell. | Baton is a packet core, and sees no call signalling. |
| A call drops if its edge has no mirror and its machine dies, or if both members' machines do. The session survives if another edge hears the UE meanwhile and rescues it. A call survives the loss of a whole plane only while a move of its cell is announced. | Only a mirror can go on at once. A rescue begins after a second. |
| An edge has no mirror for about a second after each takeover, and while it hears none of its core's first shard. If one member's machine dies just as most of that shard restarts, the other waits 10 s, and its UEs register again. | A new mirror needs a whole copy. A witness stores nothing, so the member that is left cannot know whether the other had gone on. |
| Calls hear a mirror's stall for up to 30 ms, and two round trips to the core. A stall of the active member for over 50 ms is a takeover. So give both members processors of their own. | Nothing is sent until the mirror has it, and a stall looks like a death. |
| If an edge loses its shared memory and has no mirror, or fills `/dev/shm` and is then restarted, a UE with no move announced loses its session. Such a UE cannot be paged until it next sends, unless the member that last served it has kept its data directory and is the one to begin. | A keeper's copy is used only while the UE's own edge is out of reach. |
| A takeover silences the calls of a full edge for about 200 ms, and a restart in place for longer. A call between two of its UEs also hears its own delay, up to 110 ms in the lab. | The successor restores each call, at 30 to 55 µs. Neither end of such a call has sent anything meanwhile, so its path is empty. |
| A gNB's association is aborted, which crashes some, if an edge with no mirror is rebooted without a stop, is killed and stays away for 10 s, or hears nothing of it for 10 s. So it is if the `sctp` module is first loaded while the edge runs. | SCTP can be shut down in order only by an end that has its state. An edge silences the kernel's SCTP as it starts. |
| Roaming has no SEPP, is only for standard UEs, and has met no AUSF but Baton's own. | Baton calls the partner's AUSF directly. |
| There is no binary SMS, and only `baton phone` can follow a ship's track. | Texts are stored as characters, and an edge knows only the cell where a UE last connected. |

## Capacity

| Limit | Why |
|---|---|
| Plan an edge on two processors for 12,500 UEs with 1,250 calls. One that is overloaded loses packets for about a second, and then ends its newest calls. | One of them carries all its packets and procedures. With more it uses lanes. |
| At a busy edge, a call hears a replica's failure for up to about 200 ms. | The edge saves time by sending each call through only one replica of its core. |
| Plan a shard for 2,500 calls. It has carried 10,000 on a large machine. | One processor carries a node's packets. Add shards for more. |
| Anchors and gateways have a budget of calls only if `transit_calls` states one. | Otherwise they learn of overload only when they are short of processor time, and shed the newest calls then. |
| Keep to about 40 home shards. At 50, an idle plane shard passes 1 Mbit/s. | A plane renews a lease with every home, and each new phone number is checked at every home. |

## Failures

| Limit | Why |
|---|---|
| Losing two of a ground shard's three sites interrupts its subscribers. | A subscriber has one home and a session one anchor, and each needs a majority. |
| If one node of three returns just as another dies, the shard saves nothing for 21 s. Its calls go on, and bars still reach them. | That looks the same as a partition in which the other two go on. Five replicas avoid it. |
| A standard UE's call drops if its target's edge is cut off after Handover Command, or up to 200 ms before. | No AMF can call a UE back, and its source cannot know of a cut any sooner. |
| A call can drop if its core falls silent within about 60 ms of the other covering core being cut off. | The phone has yet to hear of the cut. |
| A gateway node that has stalled may send out packets from before a handover, after its stand-in has sent later ones. They are at most 400 ms late, unless it was paused in the write itself. None is doubled. | A process can be paused between its last check and its write, so only the far end could keep the order. |
| A cut-off core sends on to a phone that has resumed elsewhere, until its lease ends. The phone takes none of it. | To that core the phone is only in a fade. |
| A home that starts on mostly old disks gives out again the addresses and numbers of the time that it has lost, except session ids. | It looks just like a home that was switched off, and a finite pool cannot be skipped. |
| A cut-off core takes no texts, and delivers none. | A text is saved only at its sender's home, which outlives any plane. |
| A text that was delivered can be refused to its UE, if a cut takes the home's answer and lasts 20 s. It can be reported as `expired`, if a cut takes the receiver's and outlasts its validity. | A cut can take the last answer on its way, and can outlast any wait for it. |
| A UE gets an SMS again if it registers anew while a cut still holds its acknowledgement. | The home cannot tell that from an SMS that never arrived, and the UE does not say what it has had. |
| After a restore, each text that the backup has is reported once more, under the same id, if it was reported since. That report says `delivered` or `unconfirmed`, and never a failure. A standard UE gets such a text again. | The backup is the same whether or not the first report went out, so a home that gave no second would lose some first ones. |
| For 10 minutes after a restore, an application's new texts get 503 if they have an `Idempotency-Key` and no `Idempotency-Age`. | Such a request is the same, byte for byte, as the repeat of one that the lost federation delivered after its backup. |
| If most of a shard's clocks start wrong, or stay wrong for 5 minutes, it may miss planned moves. A home then misdates usage, and another core only by as long as its home takes to answer. | A shard takes its time from the majority of its replicas, and a core dates usage by its home's. |
| A history misses a dropped call between two UEs that both lose their radio for over 3 s, or two phones that never return. | Nobody is left to tell that from hanging up. |
| An Xn handover can take another UE's session, with a chance of 1 in 4 million for each connection, if its gNB has kept it connected without N2 for 15 minutes after the edge and its core lost every disk. | A Path Switch Request names its UE only by an ID. To wait for every gNB would let one that is off stop all Xn handovers. |

## Billing

| Limit | Why |
|---|---|
| A gateway node whose machine dies leaves its last 100 ms unbilled, and a phone that is switched off its last second. | Packets are counted where they arrive, and the count is saved afterwards. |
| That node leaves more if it hears no sibling at its site, or the way to that has a queue, as behind its own full network card. Add its round trip to the anchors, and the time for which their links have been losing most datagrams. | It cannot tell a slow link from a dead one in time. It would have to drop calls on every slow path, or bill before delivery. |
| Before Linux 6.5, or where `io_uring` is forbidden, a gateway process that is killed leaves one write unbilled for each of its up to eight queues. It says so when it starts. | No other system call writes to the interface and records the result in one step. |
| A store that loses exported records can be refilled only with the last 512 MiB of each ledger, about 10 million, or fewer if unexported ones need the room. `--refill` names the rest. | A home must in the end drop what its consumers have confirmed. A second consumer keeps a copy. |
| A standard UE pays for all downlink that its gNB takes, also what the radio then loses. It pays for a loss on N3 that spares the Echo Requests, so for a cut of under 20 ms, or under 1.6 s if the gNB limits its answers. It pays for any cut to a gNB whose limit can silence it for over a second, or has answered none since the edge got its disk. | Nothing acknowledges a packet on N3, and neither a UE nor a gNB reports a count. So the edge receives just what it would have with no loss. |
| An edge sends a gNB up to 50 Echo Requests a second, where TS 29.281 allows one a minute. A gNB that enforces the standard's rate is asked at that rate. | A cut that falls between two requests is billed. |
| A filter that drops all Echo Requests for a while, however few came before, is taken for a cut. That downlink goes unbilled, and pauses after 600 ms. So is a quota that is set after a gNB's first answer, for two of its periods, or one of over 3,200 for four. So limit Echo by the second. | The edge receives just what it would in a cut of that length. Only asking faster afterwards shows a quota. |
| Up to 80 ms of a cut of N3 is billed if the edge ends just then, and the cut is over when it restarts. So is as much of what a gNB refuses while no edge runs. | A successor cannot know whether the last three requests had left. To await them would leave two rounds of a whole gNB unbilled in many takeovers. |
| Downlink that a UE heard can go unbilled: 20 ms if its gNB dies or drops its tunnel, 40 ms for a lost Echo Request, and 700 ms if the edge cannot hear the gNB. | The edge receives just what it would have if those packets had been lost, and nobody is to pay for those. |
| A mirror's takeover can leave one voice frame and 32 other packets of each UE unbilled, also to any phone that sent them. If the link between the members was failing too, it can leave all that was sent in the last 45 ms. An edge that dies with no mirror leaves 600 ms, not counting time in which it had stalled. | Only that member knew that those packets had left, and to bill first would bill what never did. To await the mirror between two frames would drop calls behind a slow one. An edge reports every 500 ms. |
| In a conditional handover, a UE whose gNBs forward nothing misses the downlink that is on N3 as it leaves, and pays for it. | Only its old gNB knows which packets those are. To send them again could double them. |
| From Handover Command until a UE has left, its NAS procedures wait, an emergency session's too. So does the deregistration of a barred one, while its source cannot reach its target and it sends nothing. Its call is silent if its source's core dies meanwhile. | The target may begin to use its keys and its next epoch at any moment. |
| A UE pays for what its old gNB had answered for and then forwards, if the handover fails, a bar comes first or a takeover loses it. | A core has been told of those bytes, and a count never falls. [The takeover is bug 4105.](packets-that-are-handed-back.md#a-buffer-that-is-lost-stays-billed-4105-open) |
| A lost request leaves unbilled any backlog that left in its two rounds, however many bytes that is. A lost answer does the same, even in the edge's own socket. | Nothing says which of a round's packets were lost, or whether it was the request or its answer. A bound in bytes would take a request for every few packets, which is more than gNBs answer. |
| What a source had yet to prove goes unbilled if it is lost for good just after a handover. So does a frame that a gNB has sent and forwards late all the same. | The target hears just what it would have if N3 had been cut, and the source just what it would have if the frame had missed the UE. |
| A prepaid UE that leaves a cut-off core cannot use the credit that it had there until that core is heard or retired: all of it after a rescue, and up to half if the cut met its handover. Top-ups work. | It may have spent that on board, and it carries no count. Any byte that it were allowed could be an overdraft. |
| Downlink that a prepaid UE's old edge has not reported, about a second's worth, is held until that edge is heard or retired. | A dead edge looks like one that is cut off, which will have that billed for up to a week. |
| A standard UE must register again after 512 failed handovers within two weeks, not counting time in which a core or a gateway node is away. That drops its call. | Each may leave a count that comes late, and to bill that exactly takes a row at the home. Memory is finite, and the other choices are wrong bills. |
| A packet that your own firewall drops is billed, while others get out. | The gateway has handed it to your network. |
| If the next core reports the bytes of a cut-off core first, their record spans the cut. | Only the phone knows better, and it must not choose its tariff period. |
| The last half second of uplink before a handover, or 2 s of what went to other phones, may be booked to the next core. So may all that a cut-off core carried, if the session ends or moves four times before any core reports it. The sum is right. | Receivers count uplink in batches. A home remembers a live session's last four owners. |
| A phone that denies packets lets a prepaid sender spend those bytes again. If it later admits them, the sender is overdrawn by that much. | To everybody else that is radio loss, for which the sender gets its credit back. |
| A native phone whose radio loses most of a download can be slowed, and named by `baton status`, like one that lies. It is not billed for that. | A home cannot tell a lost packet from a denied one. |
| A phone with two radios can keep a cut-off core serving beside another, on board only and until its lease ends. Both bill it. | That core cannot learn that the phone has left. To wait for its lease would drop every call at a dead core. |
| A top-up's key pays one subscriber once, but can pay another subscriber at each other shard, or at the same after a million later top-ups. | A home that is cut off tells nobody of its keys, so any wider check would stop top-ups elsewhere. No repeat of a request does it, since that names the same subscriber. |
| The console lists an unanswered top-up only at the address where it was entered, or at one that the page's own button opens. It counts once at most, and not unasked once the subscriber has had another. | No node knows of a request that never left the browser, and a browser shares nothing safely between addresses. |

## Changes

| Limit | Why |
|---|---|
| Subscribers move between shards in hashed shares, and addresses in whole ranges. | No table lists them one by one. |
| Searches and exports answer 503 while subscribers move. | They could miss a subscriber. |
| Replace shards a few at a time. | Replacing all at once can drop calls where 96 nodes share 18 processors, and is untried on separate machines. |
| After a restore, native phones must be given the new file if they have no key for it, or if every node of a shard has moved. Until then they reach no other phone. They have no key if the backup is from before level 4, or `--keys-from` lacks the old authority. | A phone cannot trust a key that it never had, or ask at an address that it does not know. |
| Addresses cannot be taken back. | A phone may hold any of them. |
| The first ground shard can be emptied, but not removed. | It keeps the plans, and numbers the revisions of the federation file. |
| A core that has an edge keeps its first shard. | That shard logs the edge's NGAP IDs, and gives it the coverage plan. |
| `--without-majority` or `--at-once` can give a revision to a second file, while the first ground shard does not answer. `baton status` warns once the nodes meet, and the next `baton apply` ends it. No revocation is lost. | Those flags go past the only log that knows which revisions are taken. |

## Security

| Limit | Why |
|---|---|
| Whoever hears the 5G-TMSI of an emergency caller with no SIM can take over or end that session, at any edge. The caller can dial again. | It shares no secret with the network. |
| A host that forges an address which a phone has answered can spend all its credit. For DNS, TCP and other services it must also see or hit the phone's port. | Its packets equal the wanted ones. Filter forged sources at your border (BCP 38). |
| While a ground core is out of reach, a core that has once served one of its addresses can use it with the emergency destinations. That bills nobody, and ends in about a second if the present holder can be reached. | Without the anchor, a former owner looks like one whose phone has never left, and that call must go through. |

## What is not protected

- N2 and N3 authenticate nobody: see where IPsec is needed.
- Ground cores trust one another. Whoever holds one ground node's credentials can read and change every home. Any ground node serves the whole API, so each must be able to ask anything of the others.
- A plane sees the traffic and the IMSIs of the sessions that it serves or has staged, and can send packets to a phone for 3 s after it has released it. It can also fill a home's feeds and ledger. It applies plans and carries calls on board, also while it is cut off, so it has the sessions' keys.
- An edge is sent copies of UEs that it has never served, from the whole federation: one in *n* − 1 of each other edge's, among *n* edges. It cannot choose them, but a UE draws a keeper afresh with each new 5G-TMSI, as after every page, so one that ignores withdrawals gathers ever more. A copy has the UE's IMSI, 5G-TMSI, address, cell and keys. With it a dishonest edge can read and forge NAS until K_AMF changes, and forge the session's usage. Until the epoch changes it can also take the session, with its traffic, texts and credit, and needs neither the UE nor a radio: only edges check the SIM's answer in a rescue. It gets no K or OPc. This is bug 2720.
- While a ground core is out of reach, every core is told each of its addresses that calls an emergency destination, so that the holder can answer.
- A core can forge any amount of usage for a session that it has served, until its home forgets that session: a week after its end, or longer while any core does not answer. Once the session has left it, a large amount raises a warning. A gateway can misreport anybody's uplink. They are the only witnesses of what they carried, and late usage must still be billed.
- Beacons are in the clear. Somebody on a phone's path can forge them, and have it change replicas or cores, as by dropping its datagrams. A seal would not stop that, and a phone must hear cores with which it shares no key.
- A listener on a native phone's radio reads its home core and its cell as it attaches, its cell and spent credit as it resumes, and the cause of any refusal, such as a bar. Each record shows its session, epoch and profile version. The last two go on counting in a subscriber's next session, which can link the two.
- An edge does not open most of a call's second copies. Somebody who reads and forges datagrams between it and its core can so make it refuse 15 of every 16 records from a second leg's replica.
- A forged or repeated request to resume wakes nothing, and has no voice copied. It is in the clear because the core that hears it may have no key for that session yet.
- An attached phone may submit 20 records a second to each replica. Its reports are the bill, so they are limited and not refused.
- A sender that forges many addresses can crowd out the attaches at the nodes that hear it, and have each ground node reveal 8,000 SUCIs a second. Other nodes' attaches keep their turns. Until a SUCI is revealed, nothing tells a SIM from a forger.
- Node certificates do not expire, since no promise may rest on a wall clock. A revoked node keeps any token that it was shown, until you revoke that too. A ground node also keeps the home and backup keys, and the SIM keys of its shard. No command can make a thief forget.
- The CLI refuses another node's API certificate, and that of a node that has since been revoked or renewed. Browsers and other clients cannot, since they do not read the federation file that says so, and a certificate of your own is yours to replace.
- A node that starts with an empty disk trusts its machine's `federation.yaml`, which may be from before a revocation, until its log or a peer brings the latest. So does a gateway or an edge with no `cache/`. It has nothing else to go by.
- Serving cores, edges and homes can read texts. A core can forge or acknowledge those of a subscriber that it has served.
- `baton text smpp` speaks in clear unless it has `--tls-cert`, and its password has at most 8 characters. So does a partner's AUSF at an `http://` private address, with its keys.
- A Diameter peer on loopback or a `trusted_link` is known only by its address, and speaks in clear. An S-CSCF can get any subscriber's IMS keys, which are of no use for 5G.
- Gateways and edges serve their metrics with no token or TLS, on loopback unless `--listen` says otherwise. A node's `/healthz`, `/readyz`, OpenAPI description and console pages need no token.
- A top-up's key and the SQN stay with an IMSI when it is given out again, and charging records name only the IMSI.
- Whoever can send to a node's radio port can read the public part of the federation file.
- A backup is sealed (HPKE, RFC 9180) to the home key, and signed by the homes for whoever has an administrator's token. Its file names and sizes are in clear. They show only the shards, and roughly how much each holds.

## Changes that `baton apply` refuses

| Change | Why |
|---|---|
| A copy of an earlier revision, if the file has since been changed from anywhere but that copy | It would undo those changes. New credentials and a new level do not count. A copy is known by its path, so you may edit it and apply it again. |
| Removing an address or the first ground shard, or changing a `weight` | These need a planned restore. |
| The network code, the home key, or a core's name or kind | SIMs and stored data depend on them. |
| Moving a node while its shard has another down, or has fewer than three | The shard would stop. |
| Leaving a route with no running gateway node that can reach it | Its calls would drop. Add a new gateway core with no routes, start it, and then give it the routes. |
| Moving or renewing a gateway node or an edge while it runs, or retiring such an edge | Its last usage could not be saved. Stop it first. To move or renew an edge whose core is silent, revoke it first. |
| Putting subscribers or addresses at a shard that would not survive the loss of a site or a node, if they would now | They would be less safe. |
| Nodes that swap addresses | One must go to a free address first. |
| A node whose address is in a pool | A phone could be given it. |
| Retiring a plane that does not answer | It may hold usage. |
| Retiring a plane that a cell needs for coverage | Add its replacement in the same change. |
| Retiring the first shard of a core that has an edge | That shard logs the edge's NGAP IDs, and gives it the coverage plan. |
