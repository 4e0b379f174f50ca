# How full an edge is

**The problem.** An edge that was starved for 30 s stayed green, under "All well" (bug 1833).

| measure | verdict |
|---|---|
| The process's processor time | A starved edge uses little. And the loop can be full while other threads rest. |
| Calls, against a budget | An edge has a budget only once it has dropped packets. |
| The counts of late and shed packets | They say nothing until it is too late, and nothing of an edge that only signals. |
| **The share of time in which the loop had work** | Chosen. A wait counts as idle only until the loop meant to wake, or until a datagram came that then waited 10 ms. It costs one reading of the clock in each turn. |

**When it is a trouble.** A sound edge is 85% busy in a storm, every few minutes, and a real host stalls for 300 ms. Neither may turn it red. So it is overloaded at 95% over 10 s, or after three bad seconds in ten. An alert warns of 70% that lasts five minutes.

**A wrong guess.** At first a second was bad only if packets were dropped or calls refused. A real edge with one UE, stopped for 200 ms of every 205, then showed 86% and "All is well": its timers are far apart, so part of each stop passed for idle.
A second is now bad too if the loop was late to wake for half of it. The same run gave 1%, then `overloaded` at 91%, and 1% again 11 s after its end.
