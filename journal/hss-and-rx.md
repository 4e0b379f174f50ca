# The HSS and the policy function

## The problem

A phone had an IMS session, and could do nothing with it. No S-CSCF could challenge its SIM, and its RTP, which a phone need not mark, got neither a 5QI 1 flow nor a second leg. A spike had registered two phones at Kamailio through a proxy in front of the API, which stored nothing and only logged Rx. Issue 65 asks for the real thing. Baton stays a packet core: the CSCFs are the carrier's.

## The codec

The plan was fiorix/go-diameter 4.6.0. Importing its `diam` package imports `dict`, whose `init` parses nine XML dictionaries: 30, 39 and 40 ms and 9.5 MB in three runs of `GODEBUG=inittrace=1`. All of the rest of `baton` initialises in 31 ms. There is one binary, so each command would pay that, and so would an edge that restarts in place with 300 ms for everything. It has no dictionary for Cx either, and its reader allocates whatever length a header states, so framing and errors were ours to write in any case.

So the server codes AVPs itself, in about 150 lines, and takes only the library's constants. The tests' peer is the library. That is the better test too: the two ends share no code. Kamailio and tshark are a third and a fourth reader.

## Who is a peer

Debian's Kamailio 5.6.3 has no TLS for Diameter, so TLS alone would have shut out the one IMS that we can test. A token has no place in a capabilities exchange. A peer is therefore a name at an address, with a pinned certificate if it has one. Beyond loopback the file must give the certificate or say `trusted_link`, so nobody sends CK and IK in clear by leaving a key out. Whether a connection begins with TLS follows from its source address, so there is one port and no sniffing.

The listeners were first a map from node to address; the file's reader takes no maps. A key of the node itself would leave with its node, but a fixed port fails wherever nodes share a machine, and the nodes' own coding was being changed for mirrors.

## What a home stores

| option | why not, or why |
|---|---|
| Nothing: hash each subscriber to a listed S-CSCF | An I-CSCF that fails over would register it where LIR never looks. And RTR would need a feed of all bars. |
| The S-CSCF's URI, in a side table | Strings in rows, parcels and backups, and a name that any S-CSCF can claim |
| **16 bytes in the row:** a hash of the peer's host, a state, and the number that it registered with | It travels wherever a row does. The URI comes from the file. |

A termination is a state of that row, and not a queue, so it too survives rehoming and restores with no code of its own. The number is there because a deletion erases the subscriber's, and Kamailio ignores an RTR with no public identity. Writing that showed that a change of number must terminate too: otherwise the S-CSCF rings the old phone once the number is another's.

Nodes poll homes for terminations every 500 ms, and a leader leases each to one node for 3 s. Pushing would need the homes to know which node has which connection. With no lease, a second node's late RTR could end the registration that follows an unbar. With the leader killed while it held one, the S-CSCF had it again 1.3 s after the bar.

Kamailio sends no answer to an RTR for an identity that it has forgotten. Repeating for ever would keep that subscriber from registering. Giving up after some tries could lose a bar to a stalled S-CSCF. So an unanswered RTR is followed by a watchdog, whose answer shows that the S-CSCF has read it.

An operator's call costs a leader a gob decoder and a place among its 65,536 remembered operations. At 10,000 changes a second those would last for 6 s, and operators' requests would end in doubt. So a node batches, with four calls in flight for each shard, and a lone request does not wait.

## Who has an address now (bug 2444)

With no IPsec, Kamailio's P-CSCF knows a phone by its address. A phone that was given the address of one that had left called under that one's number, and was rung for it, for up to an hour.

| option | why not, or why |
|---|---|
| IPsec | The right thing for handsets, but SIPp has none, so nothing here could test it |
| ASR on an Rx session for signalling | It lives in one node's memory, and comes some time after the address is free |
| Hold the address until the S-CSCF has had an RTR | An IMS that is down would empty the pool |
| **End the registration in the log entry that gives up the address** | It is what TS 33.203 Annex T does. LIR is right from that entry on, whenever the RTR arrives. |

Calls to a phone already drew an LIR. Calls from one now do too, by way of the I-CSCF, and the S-CSCF compares the caller's address with its one contact. A restore ends every registration, since it restores no session. A MAR waits for a termination that is under way, so a phone that is switched off and on is not refused.

The other half was a new number that Kamailio 5.6.3 did not take up within 2 s of the RTR. We first tried to hold a REGISTER while the identity had only deleted contacts. But `lookup()` and `term_impu_has_contact()` both found those. So the answer to a challenge waits for up to 3 s whenever the identity is still there, which a refresh pays too.

## Where a grant lives

| option | why not, or why |
|---|---|
| In the profile | A new version, through the log and every feed, for each call |
| At the Diameter node, refreshed to the edge | A call would lose its flow with that node, or with its feeder |
| **In the UE's context** | Handovers and takeovers carry it for nothing. No log is touched. |

The order goes by way of any replica of the owner, and not straight to the edge. That link is always up, and the replica adds whether its shard is full, which saves a round trip to ask.

`spec/voicegrants.pml` was written first, and has four rules. The one that was not obvious is that a release must be remembered even if its grant has not come. Refusals needed the same in the code: a late copy of a refused order could be granted once there was room, with no STR to follow.

Cores know voice by its mark. Teaching replicas and anchors about grants would have touched the whole packet path, so the edge marks the uplink and unmarks the rest. For the downlink from a media relay, a gateway could have learnt from the marked uplink, with no message and no loss at a restart. But the two directions may use different gateway nodes. So gateways are told, and forget at a restart.

AAR is answered only once the gNB has the flow, so that a full cell refuses the call as it is dialled. The first call between two real UERANSIM phones then failed: its gNB knows no PDU Session Resource Modify, and answers nothing. Only a refusal refuses now, and after 800 ms of silence the call goes ahead on the default flow, with both legs.

A grant holds no place at the core while it rings: places are kept by packets, and a reservation would need a frame every half second for each ringing phone. That is a gap, and the reference says so.

## SIPp's failures

The spike saw 5 of 150 registrations fail, and a key with 0x5b. Both are SIPp 3.6.1's, as its source shows. `createAuthHeaderMD5` is given RES with its length, and then uses `strlen`. So any RES with a zero byte is answered wrongly: 1 − (255/256)^8 is 3.1%. A key that is given as `0x…` is decoded and then parsed as a message template, in which `[` begins a keyword. Keys of plain letters seemed to mend that, until the first of 20 runs failed: the decoded key has no terminator, so whatever follows it on the stack is parsed too. Given as `\x..` escapes, any key works. An HSS that skipped such vectors would bend the product to a test tool. The test works out RES from the challenge, and takes another only if it has a zero byte.

## Bills

A plan with voice and no data knew signalling by its port, which a handset's SIP inside ESP does not have. It now carries anything on the IMS session at the same 32 kbit/s, and bills it.

The rest is in [bills of the IMS](bills-of-the-ims.md).

## Figures

A grant takes 14 ms, and 17 at most in 100, on loopback with a radio of 1 ms (`BenchmarkVoiceGrant`).

`BenchmarkIMSRegistration` makes four requests for each registration, with 500 under way. The aim is 5,000 a second on a shard. With four processors between its three nodes and the client, two runs gave 6,040 and 5,845. With two, on a crowded machine, seven runs gave 2,500 to 3,400. In one, the node that took Diameter used 180 µs for each registration, the leader 100, the third node 50 and the client 170. So the Diameter node is the limit, at about 5,500 for each of its processors. Its profile is flat: gob has 14%, socket writes 9% and growing stacks 7%.

The call through Kamailio passed 20 times of 20, with silences of at most 37 ms. Two unmodified UERANSIM phones made the guide's call.
