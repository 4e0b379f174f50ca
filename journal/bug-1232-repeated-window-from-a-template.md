# Bug 1232: a repeated window spliced texts

**Found by** a model that tried to break the fix of [bug 1222](bug-1222-repeated-window.md) from outside, with texts that begin alike.

**How it showed.** A client reconnected, and repeated A1 A2 A3 B1 B2. B1 B2 A3 was delivered too. A random client in order, with up to six segments unanswered at each break, then showed that no likeness was needed: 125 runs of 200 had a wrong text, and 81 to 160 with a segment in common.

**Cause.** The repeated A3 was only doubtful, and completed B as soon as another text began.

**Fix.** The server notes what each connection has carried. If a first segment follows nothing but likely repeats there, and has come before, the client is going through its window again, and those repeats complete nothing. A text that a connection carries in order from its first segment is trusted. A stray no longer ends the wait of a text that needs a doubtful segment.

**Failed tries.** Trusting such a sequence outright broke shuffled senders, in 33 runs of 200. So the home trusts it only if the text that it is like came in order.

**Runs.** Its case was right three times on real processes, and so was its control. The random client is right in 1,000 runs of 1,000, with each segment in common and with none. The other random client, of [bug 1116](bug-1116-ending-out-of-order.md), now goes wrong in these runs of 1,000, all with about six breaks:

| client | runs |
|---|---|
| In order, alike or with restarts of the server | 0 |
| Shuffled | 1 |
| Shuffled, with restarts | 9 |
| In order, alike, with restarts | 64 |
| Shuffled and alike | 119 |

**Cost.** The last two were 13 and 84 before. They stay open as bug 1116.

**Test.** `TestAWindowOfTextsFromOneTemplateIsRepeated`.

**Since then.** [One rule](joining-segments.md) has replaced this fix, and passes its test.
