# The edge's procedures

**Problem.** No standard gNB or phone could use Baton. A throw-away prototype had taken PacketRusher through 20 handovers, but it accepted plain NAS, panicked on bad input, had no cancel, and billed the packet that caused a page without delivering it.
The real one has to be a pure state machine, carry 25,000 UEs on two processors, and leave room for LTE.

## Where ASN.1 runs

A handover costs the NGAP library 40 to 53 µs and 420 allocations. That must not sit between two voice frames.

| option | outcome |
|---|---|
| Two loops, control and packets, with mailboxes, as in a node | Not built. The proxy's phone is one object with both signals and packets. Every hold, release and freeze would have crossed a mailbox, and "billed exactly when sent on N3" would have become a race. |
| One loop that is handed the library's structs | Not built. The SMF's containers are ASN.1 inside those, so some of the decoding stays on the loop. And the library leaves a mandatory field nil with no error, so every procedure would need checks. |
| One loop, and a package `n2` of plain values that is coded beside it | Chosen. It costs about 1,300 lines. Missing fields are found in one place, which is what gets fuzzed. S1AP would be a second coder. |

One profile, in memory, of 25,000 UEs that each register, get a session, move to another edge (2,500 in a call, the rest idle), are paged and deregister: the two edges' loops took 5.7 s, or 230 µs a UE, and ASN.1 took 2.7 s beside them.
All kept their addresses, and every bill was exact. Nothing has been tuned.

## What is kept of the NAS library

Only the messages' coding and the six algorithms.

- Its `Parse` takes a plain message under a security context. Reading it showed a second trap: a protected message with an optional element that it has not implemented is returned as nil. So the header, the counts and the replay rule are the edge's own, about 40 lines, and are plain numbers that can be sent to another edge.
- 37 of its messages fail on an unknown element, where TS 24.501 says to pass over it. Both test clients are too old to show that, but a Release 18 phone would. The first version tolerated only the library's "not implemented" error. Now the edge walks the optional elements itself, and shows the library the twelve that it reads.

## One AMF, and TMSIs that may collide

A UE must keep its 5G-TMSI as it moves, or 25,000 idle UEs would have to be paged in a storm.

| option | why not, or why |
|---|---|
| Each edge draws from its own part of the 32 bits | An edge must then remember, across restarts, the names of UEs that left it hours ago. |
| The home allocates, and keeps a directory | A new table in the replicated state, and a trip to the home for each new name. |
| Random, and collisions allowed | Chosen. With 25,000 arriving among 25,000, one storm in seven has a collision. The MAC of the UE's first message picks the right context, and a page wakes one UE too many. |

## The context in a handover is final

The prototype sent the NAS context twice, at preparation and at the command. If the second is lost with its edge, the target repeats NAS counts: a replay is taken, and a keystream is used twice.
Skipping downlink counts at each handover looked like a cheap cure. It is not: 16 handovers with no NAS message between them would pass the 256 that a UE can follow.
So nothing may change the context while a handover is prepared. A request from the UE fails the handover. A mere "complete" is dropped unread, since otherwise each call's first second, when its voice flow is added, would fail one. The target starts that procedure again.

## The chain of next hops

The standard steps NH at each attempt, and tells the UE three bits of the count. After eight failed preparations in a row, which a full target cell would give, the UE derives the wrong key and loses its radio link. So the edge stops stepping at six ahead.
My first count of "ahead" took an Xn handover to bring the UE within one step. Random crossings of procedures (`TestProceduresThatCross`, 1 seed in 100) showed that failed N2 attempts between two Xn handovers are not made up for. It now takes two counts.

Neither real client checks K_gNB or NH. The test UE derives both by itself, and the derivations are compared with Open5GS's code, compiled alone.

## The end marker

Sending it with the Handover Command would free the target's buffer a round trip sooner. But a gNB may drop what follows an end marker, and the handover can still be cancelled. It is sent once the UE has arrived.

PacketRusher goes on sending on the source's tunnel for about 35 ms after it has confirmed the release: 179 of 1,000 frames were lost over 100 handovers. N3 can also be slower than N2 with a correct gNB, so that tunnel now lasts 500 ms longer.

## The voice flow

| option | why not, or why |
|---|---|
| In every session | A gNB would reserve 64 kbit/s for each connected UE, ten times the calls. PacketRusher also takes the last flow in the list for all its uplink. |
| When the first voice packet passes | Chosen. It takes one round trip to the UE, during which voice is on the default flow. Neither real client knows the Modify procedure, so this is shown only with the project's own gNB, and by tshark. |

## Idle UEs

The design was a directory at the home, by TMSI. Working through a window showed that a directory is not the hard part. For its 10 s the UE may be under either satellite while its context is at either edge, so both a page and an answer must work across the two.
Once they do, asking the other edges does the directory's job, with no state.

| question | choice | cost |
|---|---|---|
| Whom to ask for a stranger | All other edges. Asking only the plan's neighbours first would save messages, but needs a second round for UEs that travel. | 45 small messages each way at 46 edges, for each UE that speaks on the wrong side. Not measured at that size. |
| When to give up | When all have said no, or after three questions a second apart. With no "no", each UE of an edge that has lost its memory would wait out the timer. One question was not enough: it is lost if the holder restarts. | A UE whose edge is cut off for those 3 s registers afresh, unless it can be rescued. |
| Who may ask | Any edge, but it must show a message that verifies under a count not yet used, and then the SIM's answer: see below. | |
| How the edge learns the plan | It asks a node of its core each second. The answer has the shard's time, so the edge needs no wall clock. | |

A UE's time without being heard moves with it. Otherwise a phone that is switched off would get a fresh two hours at every pass, and circle for ever.

## A fetch must not give a UE back to a former edge

The first fetch was modelled on the standard's, in which the old AMF checks the MAC of the UE's message. That is no proof here. Every edge that has held the UE knows K_AMF, and could forge the message. This undid the rule that a satellite cannot take back a session which has left it. No test found it; I did, in writing down who knows which key.

| option | why not, or why |
|---|---|
| Derive a new K_AMF at each move (TS 33.501 6.9.3) | That hides the old key from the new edge, not the new key from the old. |
| Give a new 5G-TMSI after each move, as a secret | 32 bits, and an idle move can give none. |
| Refuse every edge that has known the key | After one orbit that is all of them. A UE that answers under the setting satellite, just after its context has left, would lose its address. |
| A fresh 5G-AKA challenge, put through the asker and checked by the holder | Chosen. It costs a log entry at the home, and one round trip each to the home, the asker and the UE. The plan's target is spared it, so only UEs that speak on the old side of a window pay. |

The holder gets HXRES*, and no keys. Going on to a Security Mode Command would also take K_AMF from all former edges, and is the next step; but idle moves would pass the new key on at once.

## Restarts

A NAS count must be kept before a message that uses it is heard.

| option | why not, or why |
|---|---|
| Keep the record at each place that changes it | About twenty places, and several writes for one message. One that is missed shows only after a kill. |
| Skip some downlink counts after a restart | It leaves uplink replays, and adds up over restarts with no message between. |
| Hold all N2 messages until the end of the turn, and keep the records of the UEs that were touched first | Chosen. The host sends at the end of the turn anyway. A record that has not changed is not written. |

Random crossings with a restart about every 1.2 s lost an address in 5 of 200 seeds, and billed one packet twice in another. There were two causes.

- **Two live copies.** A source was killed after its target had committed and before it heard so. The next process served the UE from its own copy, with the same NAS counts, and the target's stale copy later replaced it. The record now says whom the UE was sent to. Such a copy is used only once every other edge has denied the UE, or after 3 s.
- **No live copy.** A target was killed before it committed. The source waited 10 s for it, and meanwhile told the UE that nobody knew it. It now takes the UE back as soon as all deny it, and offers it again to a target that asks.

After that 700 seeds passed, as did 700 with no restarts and 700 with garbled messages.

## Rescue

The design said that a UE must answer "a fresh challenge" before its dormant context is used. 5G-AKA would do, but it needs the home, which may be what the dead satellite was the way to, and to the home it is a new attach.
The radio's own security mode is no proof, since it has no nonce: a replayed service request gives the same K_gNB, so its answer can be replayed too.
A protected Identity Request costs one round trip to the UE. Edges send one at no other time, so no answer with a later count can have been recorded, but for one from an earlier rescue, which has moved the count on.

An idle UE of a dead edge says nothing, and no packet can reach it. So the target pages those that are still dormant when their window has closed.
