# Bug 4257: segments reached Kannel garbled, and were reported as delivered

**Found by** a model tester of clients and connectors. "¿Cómo estás?" came as "¿C?omo est?as?", and a French text did not come at all.

**Cause.** An SMPP client was sent the SMS that a handset would get. Each segment chooses its own coding, with national tables if need be. Kannel knows no such tables, joins only parts whose headers agree, and decodes all by one width.

**Fix.** A client gets no national table. A segment goes in the GSM alphabet or else in Latin-1, which Kannel joins. If one needs UCS-2, so do the others of its text in that page of the inbox, in `message_payload` if they are long.

| lost | why |
|---|---|
| Send every segment in UCS-2 | It changes what clients get for plain ASCII, and most would need `message_payload`. |
| Refuse a segment that is not Latin-1, unless it comes as UTF-16 | It breaks programs that send to handsets, which decode each SMS by itself. |
| Hold a segment until its siblings have come | That is joining, which [lost](passing-segments-on.md). |

**Left.** An application that gives the API such segments in separate requests can still have them delivered in two widths. Each is labelled truly, and Kannel garbles the text. Giving every segment as `utf16` avoids it.

**Tests.** `TestAClientGetsSegmentsInCodingsThatItCanJoin`, and `TestSegmentsThatComeApartShareACoding` for what is left.

## A page's end (4260)

A model tester who read the change garbled one text of 200 with a backlog: the end of a page of 500 letters fell within it. A text that a page's end cuts now waits for the next page: `TestAPagesEndCutsNoLongText`.
