# Bug 4039: a restart stranded UEs that were registering

**Found by** a model tester, with PacketRusher: up to 24 of 200 UEs never registered, and their histories blamed the SIM.

**Cause.** A successor loses the core's part of a registration, and challenges the UE again. If Security Mode Control was over by then, it took only a ciphered answer. PacketRusher and OpenAirInterface answer every challenge in plain.

| option | verdict |
|---|---|
| Keep the attach in the records | A phone has no checkpoint until it has an address. So either Security Mode Command waits for that, in every registration, or the second challenge is still needed for a while. |
| **Take a plain answer to that second challenge** | Chosen. The home judges RES*, as it does the first, which is always plain. The radio has no security yet in either. |

**Cost.** None.

**Test.** `TestASuccessorGoesOnFromEveryTurn`, in "a registration whose UE answers every challenge in plain". It failed with a takeover after turn 11.

**Runs.** The outside case of 4039 was right three times in a row.
