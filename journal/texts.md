# Texts that wait for the sky

Direct-to-cell networks mostly carry texts, and Baton had none. The aim: a text is saved once any serving core acknowledges it, and is then delivered once and in order, or reported.
[docs/design/texts.md](../docs/design/texts.md) says what was built. This is why, and what was wrong on the way.

## Choices

The first sketch was to reuse the path of submitted records, add a lane, and stage deliveries on coming planes as grants are. Little of that survived.

**Records' `seen` gives once, but not order.** Text 1 lies on a cut-off plane, and text 2 comes home by the next. So a phone numbers its parts with no gaps, and hands in one at a time.
Then a part at the home proves that every earlier one is in some core's log, and waiting for it is right. One at a time caps a phone at about 13 parts a second, which no person reaches.
A count is named by a random *run* and not by an epoch, since an edge that goes on from a stale checkpoint must never give a second text the same number.

**Waiting for a cut-off plane is the wrong default in a disaster.** So the core's answer says whether it can reach the home. If not, the phone keeps the part and gives it to its next core too.
Only a cut in the last 1.5 s before an acknowledgement still makes later texts wait. After two hours the home lets them pass, and remembers the numbers that it skipped.
Reporting those at once was tried on paper: the home knows neither their labels nor their receivers. It reports each when it comes.

**No new lane.** A lane needs its own place in the witness of lost logs, in retirement and in the status. The counts stream has all three. The cost: batches were bounded only by their count of entries,
and 1,024 long texts would have made one that no log entry takes, for ever. They now end at 256 kB too.

**No staging of deliveries.** A cut-off plane takes no handovers, so a staged letter could reach only a phone that the plane already serves, for one lease. In exchange every plane would hold copies,
and an expiry or a deletion would have to chase them. The home's leader sends from the mailbox and repeats, with nothing logged at the core.

**A delivery always begins at the head of the mailbox.** So numbers need only rise, and need not be consecutive. They come from one counter for each home, which keeps up with the time, and an empty mailbox needs no state.

**Whole texts between homes, and not SMS.** Passing segments end to end is what SMS centres do, and needs no joining. But then a text has several bills, several reports and several fates,
and an inbox with a cursor cannot hand over half of one. The sender's home joins; the edge and the SMPP server split again.

**Finding a number.** No table maps numbers to homes. Passing a text round a ring of homes costs a log write at each, and one dead home would stop all. A replicated directory is a second copy of every number, to be kept right through moves and restores.
So leaders ask all homes, in batches, and cache the answer. A wrong "here" costs a returned consignment. A wrong "nobody" would end a text, so that takes two full rounds of denials.

**Applications live at the first home,** like plans. It takes 56,000 short texts a second, so they are not spread.

**An edge has no SMS timers.** The UE repeats its own SMS, and the home repeats deliveries. An RP-ACK that comes while a handover is being prepared fails that preparation, as any uplink NAS does, and the gNB tries again.
Dropping it would have cost the UE a repeat.

**Libraries.** TPDUs and alphabets are `warthog618/sms`. It builds its tables lazily with no lock, and turns a literal ESC into a space, which the fuzz test's seeds found. The CP and RP layers are a hundred lines of ours.
Neither `linxGnu/gosmpp` nor `fiorix/go-smpp` could be had from the module proxy in use, so the seven SMPP commands are coded here, and checked against Kannel.

## What was wrong

| found by | fault | fix |
|---|---|---|
| `TestTextingSeeds`, seed 120 | Validity went by the log's date. A home of one replica restarted with a clock that was months ahead, and expired its texts. | The log counts 2 s steps of the leader's monotonic clock. Between homes a deadline travels as the time left. |
| `TestTextingUESeeds`, 6 seeds of 200 | A UE sent an SMS between Handover Notify and the commit. The commit replaced the phone's texts with the source's, the edge saw nothing unsaved, and acknowledged. **An acknowledged text was lost.** | The target keeps its own. A source numbers nothing after the snapshot. |
| The same seeds while homes change, over half of 80 | Parts went to a session's prefix, which need not be a shard. A giver claimed numbers that had left. A round could not end while a sender's text to an unknown number waited for the round to end. | Parts follow the parcel in the feed, a report goes by its sender's slot, and a giver is unsure only of numbers that are in flight. |
| Reading | A phone whose highest number came from another mailbox took new letters for repeats, and they were reported as delivered. Skipping numbers after a loss, which was meant to help, would have caused just that on a later move. | A home that did not give out the phone's highest numbers the mailbox anew. The floor is the mailbox's own, so a lying phone harms only itself. |
| Reading | Deleting 10,000 subscribers reported their letters in one log entry. | The letters are set aside, and the leader's sweep reports them. |

Two failures were the new tests' own. Receivers that had detached for good were still owed their texts. And a UE with over 256 SMS under way cannot tell its reports apart, since TP-MR is one octet.

The model, `spec/texts.pml`, held at its first run (947,161 states), and each of its nine rules is needed. It found none of the faults above: it has no clock, edge or prefix.

## Speed

`one-storm`: 25,000 phones, 12 nodes and the lab on ten processors that others shared. The runs alternated.

| texts a second | homes log texts every | storm | longest gap | nodes' processor time | home log writes | median delivery |
|---|---|---|---|---|---|---|
| 0 | | 7.81, 7.80, 7.81 s | 9.9, 8.9, 12.6 ms | 29, 31, 27 s | 150 | |
| 10,000 | 5 ms, one run | 7.80 s | 26.0 ms | 70 s | 6,745 | 192 ms |
| 10,000 | 25 ms | 7.80, 7.81, 7.80 s | 18.0, 18.5, 12.8 ms | 60, 58, 51 s | 1,598 | 218 ms |

So a text costs about 135 µs over all replicas, and lengthens a gap by a few milliseconds of the 300. The profile is flat: the centre has 13% of the nodes' time and coding 7%, partly the same.

Standard UEs were measured only at a small size, once each: 2,000 UEs in one storm, on two processors. With 200 texts a second all 3,001 arrived once, and the longest gap stayed at 34 to 35 ms.
The edges' processor time rose from 4.2 to 6.4 s, which is 0.7 ms a text, presumably for waking idle UEs. The storm's length rose from 8.6 to 10.2 s, and why is not known.
`standard-storm` was tried on an overloaded machine, where it dropped every call with 2,000 texts a second and with none. In the former the lab counted 11 of 67,540 texts or reports as lost, beside 23,454 stranded UEs.
It takes a UE that has ever attached for one with service, so they may only have been waiting. That was not checked. At 2,000 UEs on two processors it dropped 8 of 210 calls with no texts and all with 200 a second, and lost no text.

One ground shard of three nodes, its client and the SMPP server, on two processors, with an application that sends to itself. One run each.

| interface | input | result |
|---|---|---|
| API | One text, short or of 16 SMS | 5.4 ms |
| API | 1,000 short texts a request; 200 of 16 Cyrillic SMS | 56,000 and 2,800 texts a second |
| Inbox | The same, read and taken | 113,000 and 17,000 a second |
| `baton text send` | One | 22 ms |
| `submit_sm` | Windows of 1, 10 and 500 | 180, 1,400 and 17,000 a second |
| `deliver_sm` | 32,300 texts, checked for order | 22,600 a second |

A lone request waits for the log's 5 ms between writes, which is what bounds a small window.

## A busy edge

Deliveries now take turns, paced as new registrations are: 4,000 a second, or 50 for 200 ms after the loop has been behind, has yielded to packets, or has left timers over. A letter is safe at its home meanwhile. The rates were chosen, not measured.
An RP-ACK does not wait, since the UE would send its SMS again. Nor does a UE that wakes to send one: its first message already goes behind all handovers, and while it waits it cannot be paged for a call.

## Left undone

Holding back the SMS that UEs send. Delivery by a cut-off core between phones that it serves. Order across a UE's new registration. Fair shares of the room for sealed parts. Texts in a subscriber's history. Allowances of texts in plans.
