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

Nobody else has yet read the commit that lets a later limit on Echo leave its trial unbilled.
