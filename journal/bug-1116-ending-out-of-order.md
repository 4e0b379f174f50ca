# Bug 1116: a text out of order that ended like the last was spliced

**Found by** a model that tried to break the fixes of texts on real processes.

**How it showed.** Three texts under one reference came as A1 A2, A2 B1, C2 C1. The phone got B1 C2, which was reported as delivered.

**Cause.** The fix of [bug 870](bug-870-repeated-segment.md) took the second A2 for a repeat. The first five segments are exactly what a client in order sends if it repeats A2, and then B1 C2 is right. So no rule on order and content serves both.

**First fix.** A client repeats only what it has had no answer to, and the SMPP server knows what that can be: the connection has ended with no unbind, or has been silent since a new one opened, or the answer took a second. It marks each segment that is like an earlier one as new, or as a likely repeat (`smpp/repeats.go`).
The home trusts a new one. A likely repeat completes no text if its sender has kept order and has begun none. Otherwise it completes one only if no other segment takes its place within 4 s. With no mark, as from a UE, the rule of bug 870 stands.

| option | verdict |
|---|---|
| Fail both readings | C1 is left, and the next text out of order completes it. |
| Give the home a number for each connection, and keep nothing in the server | A client that deals its segments over two connections still looks as if it had reconnected. |
| Keep both readings, and deliver the one that leaves nothing over when the sender pauses | A sender that pauses within a text is spliced, and every text under the reference waits. |
| Mark all that a broken connection had carried | Senders in order, with texts alike, lost a text in 251 runs of 1,000. So the server also goes by what a client has sent since. |

**Runs.** A random client sends 12 texts under one reference, over 1 or 3 connections. It may shuffle segments, keep half of them from the last text, and break after a sixth of them. Runs with a wrong or missing text, with no pause between texts:

| client | no marks, of 200 | marks, of 3,000 |
|---|---|---|
| In order, with anything else | 0 | 0 |
| Shuffled, and alike | 72 | 0 |
| Shuffled, with breaks | 80 | 0 |
| Shuffled, alike, with breaks | 115 | 229 |

On real processes the cases of 870, 965, 1116 and 1117 were right three times each, and so were their controls.

**What that left.** The last row. After A1 A2 and a break, A2 B1 C2 is either a repeat and the text B1 C2, or the text B1 A2 and the start of a third. Both clients send the same bytes over the same connections at the same times, and each has another right answer. SMPP has no field that tells them apart. [After the server's restart](bug-1231-restarted-smpp-server-splices.md) either a shuffle or a likeness can be enough, and a shuffle with breaks alone fails one run in 1,000. [Bug 1232](bug-1232-repeated-window-from-a-template.md) has the latest figures.

That shows that both clients cannot be served, and not that one must be spliced. A second reader proposed reporting all under the reference as incomplete, until it has been quiet. The home cannot tell the rare case from a plain repeat, so that would fail the next texts after every repeated ending, the case of bug 1117 too. It has not been built.

**Its cost.** The server remembers the last 32 segments of 16,384 references. A segment like one on another open connection waits 50 ms, in case that has just ended. Level 5, also in the server's federation file.

**Second fix.** The marks are gone. The home [keeps every reading](joining-segments.md), and delivers only what all have.
Before it, the random test printed for seed 150 of a shuffled client with restarts that I1I2 J1J2 K1K2 L1L2 were sent, and I1I2 I1J2 J1K2 K1L2 delivered. With slow answers not counted as breaks, their test prints that B1A2 is delivered.

**What is left (open), and why no fix is possible.** Three senders that reuse a reference are still spliced. Up to the wrong text, each sends the same bytes at the same times as one that has had no fault, and whose text must be delivered.

| segments | the sender that is spliced | the sender that means it |
|---|---|---|
| A1, a new connection, B2 | It has abandoned A, and sends B out of order. | Any text over two connections |
| A1 A2, a new connection, A1 B2, a pause | It repeats A1, sends B out of order, and pauses in it. | It binds for each text, and its texts begin alike. |
| A1 A2, another connection, B1 A2 | It repeats A2 in the middle of B. | Its texts end alike. |

What follows would tell them apart, but may come at any time. No wait is long enough, and the first would be a wait for every long text.

**Tests.** `TestOnlyASegmentWhoseAnswerMayBeLostIsTakenForARepeat`, `TestSegmentsAreJoinedInRandomOrdersAndWithRepeats`, `TestASegmentThatIsRepeatedBehindASlowAnswerSplicesNothing`, and for what is left `TestNoSenderThatReusesAReferenceIsSpliced`.

**Still open.** [A second reader](fourth-review-of-level-5.md) showed that a splice runs on through later texts that come in order and with pauses, and that a missing first segment begins one. `TestTextsInOrderAreNotSplicedBehindAStraySegment` prints "B1A2 C1B2 D1C2 E1D2 are delivered". No ambiguity excuses those, and the review names a fix to try.

**Another failed try.** To end a splice at the next pause [began other splices](bug-1720-a-try-at-1471-spliced-texts.md).
