# A second reading of the tests that leave more unbilled

A model second reader read these commits, and ran no test. It found that none allows a byte to be billed and not delivered.

| commit | verdict | since |
|---|---|---|
| ba6d0f63 | The test of a forwarded frame no longer objected to a session that ends ahead of a buffer, and that hid a real fault. | [Fixed as 4109](packets-that-are-handed-back.md#a-buffer-that-was-still-crossing-4109), with its test. |
| | The test of a pair's faults excused a frame even with no takeover. | It excuses that only after one. Its rig has only pairs on two machines. |
| | Nothing bounded what an overflow leaves unbilled when only answers are lost. | `TestAnOverflowLeavesUnbilledOnlyTheRoundsWhoseAnswersItHasLost` does. |
| fb1ec53b | The simulation hides no overbilling that it caught before. But it still accepts a bill for a packet that was handed back and lost, and the loss of every such packet with no fault. | Unchanged. The edge's rig and the lab judge both. |

It also read these, of other changes:

| commit | verdict |
|---|---|
| 3c4b7713 | The outside check is slightly wider, and the simulation wider than the title says. Together they could hide a home that says `unconfirmed` where it knows `expired` or `delivered`. |
| 76e7d802 | Slightly wider. It could hide two takeovers by one member, though not their taking turns. |
| 3717676c | No wider. |

Another model second reader read the rest:

| what | verdict | since |
|---|---|---|
| 71df300e | Wider. Its reason holds, but its test no longer checked the uplink's bill. | It does again. |
| 80 ms of a cut stay billed | Only a choice, which no known issue listed. | Bug 3144 stays open for it. |
| A cancel that the target reads first; the longer record of a gNB | The argument holds, and 0.8.0 reads the record. | |
| `handbacks.pml` | It never loses or repeats a packet between the gNB and the source. A loss there breaks `only_delivered`, and a repeat is heard twice. | The loss is the limit of a loss on N3 that spares the Echo Requests. The repeat is bug 4113, which is open. |
