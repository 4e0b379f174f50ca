# Waking the target by way of the home

**Problem.** A handover needs the target to know that the source has stopped. The plain way is for the source to tell the home, and the home the target. Baton has the phone carry a ticket instead.
That costs a protocol, so what it saves should stay measurable.

`transfer: via_home` in a scenario stages the same grant, but keeps the ticket from the phone. Only the lab can set it.

| `one-storm`, three runs each | gap p50, ms | gap p99.9, ms | node CPU, s |
|---|---|---|---|
| Tickets, on 16 processors | 4.5, 5.7, 5.4 | 12, 14, 16 | 37, 41, 40 |
| By way of the home, on 12 | 96, 90, 92 | 119, 120, 119 | 48, 43, 47 |

It gains nothing, and a move then also needs the home to be up. It is kept as the baseline.
