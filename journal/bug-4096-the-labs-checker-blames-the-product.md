# 4096: the lab's checker reported two violations that were none

**Found by** a model tester of the lab, who kept no record of the runs. So both causes come from the code, and are shown on made-up records.

| it reported | the cause | now |
|---|---|---|
| `atomic_handover`, for UEs that its own record shows being served | A standard UE's wait ended only with its edge's note of an arrival, or the accept of a registration. Packets were not looked at. | A packet under the epoch that the UE was released for ends the wait. If it was never released, each packet divides the wait. One from the core that it has left counts for nothing. |
| `usage_exactly_once`, for a few kB of downlink | The promises make 4 kB from a new sender free, once a phone has paid for its limit of unsolicited traffic. The checker did not know that. | It allows 4,096 bytes each time that a phone has taken 1 MB of data with none of its own delivered. |

Both let the checker accept more. The tests are `TestAUEThatGetsPacketsIsServedThoughNoNoteSaysSo` and `TestOnlyAPhoneThatHasPaidForItsUnansweredBytesIsGreetedFree`, which also hold each excuse to its bounds.
