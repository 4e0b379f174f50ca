# Bug 870: a repeated segment spliced long texts together

**Found by** a model that tested applications and SMPP from outside.

**How it showed.** A client repeated the second of three segments after a reconnection. That text was lost, and the next three under its reference were made of each other's parts, and reported as delivered.

**Cause.** A repeated index always began a new text. What was left of the old one then completed the next, and so on for ever.

**Fix.** SMPP cannot mark a repeat, so content decides: see `smsc/join.go`.

| option | verdict |
|---|---|
| The first segment always begins a text | Loses texts whose segments come out of order, as over two connections. |
| Drop a segment like the one in its place | Mends the case, but a repeated *last* segment finds no text, and completes the next. The client also knows only the repeat's id. |
| Also drop a segment like one of a finished text | Loses the second of two texts with the same ending, with no report. |
| Let such a segment complete only a copy of that text | [Bug 1117](bug-1117-repeated-ending-makes-a-copy.md) |
| **Keep the repeat's id. Let a segment like one of a finished text complete none.** | Chosen. Every id is reported. It leaves [bug 1116](bug-1116-ending-out-of-order.md). |

If a text's first segment is never sent, and the next has the same reference, the two are still joined. That cannot be told from one text out of order.

**Cost.** Four bytes for each segment of an application's last 1,024 long texts, and a UE's last 16. Level 5.

**Test.** `TestARepeatedSegmentSplicesNoTexts`.

**Since then.** [One rule](joining-segments.md) has replaced this fix, and passes its test.
