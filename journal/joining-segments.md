# Joining segments by every reading

A long text's segments share only a reference, and a sender may use one for text after text. A segment like an earlier one is then a repeat, or is common to two texts. Nothing in SMPP says which.
The fixes of bugs [870](bug-870-repeated-segment.md), [1116](bug-1116-ending-out-of-order.md), 1117, 1222, 1231, 1232 and [1340](bug-1340-an-unbind-whose-answers-are-lost.md) each guessed from another habit of clients. Each guess spliced some other client, and one wrong guess spliced every later text.

**The rule.** The home keeps each way to read the segments so far, and delivers a text only if all readings have it, made of the very same segments. What no reading needs is reported as `incomplete`. The true reading is among them, so no text and no receipt is wrong.
A reading dies when a new segment finds its place taken. One that is out of order, and in the middle of a text, also dies when the sender pauses for 4 s or finishes another text to that number.
The server keeps nothing about segments. It numbers its connections, and counts binds, ends and slow answers. With no break and one connection there is one reading, as in 0.6.0. The model is `spec/segments.pml`.

| option | result |
|---|---|
| The guesses: five marks from the server, and three grades of trust at the home | A wrong or missing text in up to 119 runs of 1,000 |
| Fail all under a reference after any repeat, until it is quiet | Not built. It fails the texts that the readings prove, and so the cases of 1117, 1222, 1231, 1232 and 1340. |
| Refuse a doubtful segment | Not built. A client that then gives its text up is spliced just the same, and one that tries again is no clearer. |
| Readings, where one that is in order and finished wins at a pause | A sender in order, with texts unalike, lost none. Shuffled senders had 40 to 159 texts of 36,000 spliced. |
| Readings that agree by content, with the ids dealt out afterwards | Nothing was spliced. But within 200 seeds a lost text's ids had all gone to its neighbours as `delivered`, and texts came twice. |
| Merging any two readings that have one open text | It lost the second and third copies of a text, from a client that binds for each. |
| **Readings that agree on the segments themselves** | Chosen |

**Runs.** A random client sends 12 texts to one number under one reference. With breaks, all its connections break after a sixth of its segments, and it repeats some. This is the share of its texts that were `incomplete`, in 3,000 seeds over three connections:

| client | no pause between texts | pauses |
|---|---|---|
| No breaks: in order, or shuffled with texts unalike | 0 | 0 |
| No breaks: shuffled, and half the segments alike | 2.9% | 3.0% |
| Breaks: in order | 28.9% | 0 |
| Breaks: in order, alike | 37.6% | 5.9% |
| Breaks: shuffled | 3.0% | 2.6% |
| Breaks: shuffled, alike | 14.5% | 10.1% |

The guesses delivered nearly all of those, so that is a cost: [bug 1471](bug-1471-texts-in-dispute-are-failed.md). A client that counts its references up, as TS 23.040 asks and Kannel does, meets it only where one comes round for the same number.

Each of the test's 50 clients then ran 100,000 seeds (`-seeds 100000`). No text was spliced or out of order, and each that was not delivered was reported by an id of its own. In as many seeds, a client that counts its references up, and repeats anything in any order, had every text delivered at its last segment: see [bug 1472](bug-1472-a-first-segment-repeated-out-of-order.md).

On real processes the cases of 870, 1116, 1222, 1231, 1232 and both of 1340 were right three times, and so were their controls. So was that of 1117, with a longer wait: see below. Kannel's test passes.

**Other costs.** After a break, a text that has a segment in common with an earlier one, or that follows a repeat, can wait until its sender has paused for 4 to 6 s. The case of bug 1117 looks after 3 s, and so now finds four texts missing. After 9 s it has them all.
The home keeps 16 bytes for each of an application's last 4,096 segments and long texts, and a UE's last 48. Level 5.
