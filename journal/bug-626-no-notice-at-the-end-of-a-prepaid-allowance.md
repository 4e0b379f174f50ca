# Bug 626: a prepaid subscriber ran out, and no webhook said so

**Found by** a model that ran real phones on a prepaid plan with `--notify-at 100` and no other credit. Of six allowances that were used up, three made no notice. They had 100 to 300 bytes left.

**Cause.** A prepaid phone stops at the last packet that fits, so its allowance seldom reaches zero. The existing test gave its subscriber other credit too, which carried it past zero.

| option | verdict |
|---|---|
| Make the notice when a core refuses a packet | Exact, but needs a new message to the home that outlasts faults. |
| **100% is less than a full packet left** | Chosen, for prepaid subscribers. The notice is at most 1,299 bytes early, and its `left_bytes` is exact. |

**Test.** `TestAPrepaidAllowanceIsUsedUpWhenNoFullPacketFits`.
