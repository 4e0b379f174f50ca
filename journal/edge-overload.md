# A crowd that registers at once

An edge took every registration as it came, up to 20,000, and rejected the rest. Their messages shared one queue with handovers.

| option | outcome |
|---|---|
| Reject early, with T3346 | A UE with no keys cannot check the rejection, and the standard then has it draw T3346 from its default range, 15 to 30 minutes. The test UE obeys the value, which would have hidden that. It is the last resort. |
| Overload Start early | No action refuses registrations alone. Registered UEs cannot begin a call while it lasts. It comes second. |
| A window of registrations in progress | It must be 2,500 for a satellite's round trips, and then that many messages stand before a handover. UEs that fall silent clog it. |
| A fixed rate | It is wrong for a slower machine, or for more calls. |
| **A queue of unread first messages, served with the time that is left** | Chosen. A UE waits 15 s before it repeats itself, which is room for 65,536. |

100,000 UEs beside 2,500 calls, on two processors:

| | sessions a second | rejected | all served after | longest silence |
|---|---|---|---|---|
| Over 4 s; calls on one leg, and admission too timid ([edge-cost.md](edge-cost.md)) | 3,500 to 5,300 | 0 | 26 s | 58 ms |
| Within 1 s, on two legs; T3346 drawn from 4 to 30 s | 4,000 to 9,000, and then 1,100 for 30 s | 30,697 | 43 s | 160 ms |

In the second the edge stood idle while the rejected stayed away. So each is now given a later time than the last, 5,000 to the second.
Overload Start also flapped, ten times, because the queue's oldest was still old when it had halved. Only those that came since the last Stop count now.
`TestOverload` plays both rules. The surge has not been timed again since.
