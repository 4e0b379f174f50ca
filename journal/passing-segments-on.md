# Passing an application's segments on

**The problem.** The home joined an application's long text from its SMPP segments. Those share only a reference, and SMPP cannot mark a repeat. Five fixes each guessed better, and the sixth, [by readings](joining-segments.md), still spliced some texts (1116, 1542) and failed others that had come whole (1471, 1641). The proofs that no rule can do better all assumed that the home must join.

**The rule.** It need not. From level 6 each segment is a letter of its own, with its header, and reaches the UE as the SMS that it was. A sender gets what it would get from any SMS centre. `TestSegmentsArriveAsTheyWereSent` shuffles four texts with up to 11 repeats, and compares the bytes that a UE and an SMPP client get with those that were sent. Kannel's texts are joined by a standard UE in `TestKannelSendsAndReceivesBySMPP`.

**What it costs.** An inbox, and `baton phone`, get the segments. A repeated segment is delivered and billed again, as a repeated whole text always was. A handset splices two texts that overlap under one reference, as it would on any network. The home picks a whole text's reference, and at first gave 1 in 251 that of segments which it passed between (2056). A mailbox now remembers its last 128 half-sent texts, and avoids theirs. References of 16 bits for whole texts would need no memory, but cost a character in each SMS, which changes bills, and can still meet a sender's own.

## The smaller choices

None of the losers was built.

| question | option | verdict |
|---|---|---|
| A Latin-1 segment may have 153 characters, and UCS-2 holds 67 | Transliterate, as many centres do | It changes the text, and nobody is told. |
| | Make three SMS of every Latin-1 segment, and triple the count | It loses nothing, but triples the SMS of plain ASCII too: all segments must be cut alike before any other has been seen. |
| | **The GSM alphabet, then each pair of national tables, then UCS-2; else refuse** | Chosen. Spanish and Portuguese fit. It also carries segments that came in a national alphabet, with nothing more stored. |
| A reference of 16 bits takes one character more | Always send 16 | A `sar_*` client that cuts at 153 would be refused. |
| | Always send 8 | Texts that their sender had kept apart could be spliced. |
| | **Send 16 only if the sender's own header had them** | Chosen |
| Texts that are half joined at `finalise`, or in a backup | Pass the waiting parts on | A part may fit no SMS. A repeated ending that is left over would go to the handset just before the next text, and splice it. And an entry would do unbounded work. |
| | **Finish a waiting join by the rule of level 5** | Chosen. That code stays for old logs anyway, and no new join is begun. |
| A phone of 0.7.0 reads letters with no format | A new kind of delivery | The home would have to know each phone's release. |
| | **Headers at the end of the delivery** | Chosen. That phone stops reading before them, and shows each segment. So the body stays UTF-8, and the header has the halves of a split character. |
| Flash in a phone's part | A second bit beside `Wide` | A replica of 0.7.0 would read it as `Wide`, so any phone could make a home's replicas differ during an upgrade. |
| | **A needless second byte in that varint** | Chosen. That replica reads an ordinary part. |
| A national TON | A country code in each application's record | Only SMPP has a TON, and one server serves one application. |
| | Take the digits as international, unless a code is given | That is the bug: 7700900123 went to +7. |
| | **`--country-code`, and a refusal without it** | Chosen. It breaks a Kannel that sends international numbers with no plus, with a clear status. A UE's national number is refused too. |

## Runs

A real federation of 0.7.0 took the first halves of two texts by SMPP. One was finished after `baton upgrade`, and the other, whose segments fit no SMS, after `finalise`. A phone of 0.7.0 got both whole, and then got new segments as texts of their own. A new phone got those with their places. Kannel's test passed 20 times of 20, beside other load.

## A wrong guess

The plan was to give subscribers the joiner of level 4 back, since their parts have IDs. But a UE that misses an RP-ACK may send the SMS again under a new TP-MR, which is a new part. That joiner failed the text if the repeat came in the middle, and left a repeated ending waiting for the next text. So a like segment now takes the first's place, and the home remembers the segments of a UE's last text: `TestAUEsRepeatedSegmentSplicesNoTexts`.

`spec/segments.pml` modelled the readings, and is gone. A rule that keeps no state has nothing to model.
