# A flood of attaches filled a thin feeder, and dropped calls (2914, 4224)

**Found by** the outside case of 178. One radio replayed attaches at 100 Mbit/s, at a plane whose links carry 5. Up to 3 of 20 moving calls dropped, in two runs of seven.

**Cause.** A plane relayed every attach at once, in the mesh's urgent lane. Handovers' messages waited behind them, and that lane keeps 24 kB in flight to each node however long the link's queue is. The only fair queue was at the home, beyond the link.

**Fix.** A node's packet loop keeps clear messages in a fair queue for each home node, and sends one only while the way has room to spare. That is a second window in the mesh's pacer. It begins at 2 kB, grows by a quarter in each round trip with no queue, and halves in each that has one.

| try | outcome in the simulation |
|---|---|
| None | An honest phone at that plane cannot attach within a second. |
| The fair queue, within the mesh's own window | It can. But that window begins at 32 kB, so the link's queue stood at 100 ms for a second, and a call was silent for 2 s. |
| With the second window | The queue stays under 25 ms. No call drops in ten seeds. |
| A fixed rate for each sender | Not built. An edge is one sender, with up to 10,000 registrations a second. |
| The bulk lane | Not built. Usage would wait behind the flood, and honest attaches behind both. |

**Cost.** A storm of attaches starts more slowly on a link that has carried none. While other urgent messages fill a way, it relays 50 clear messages a second. Each is now a message of its own on the mesh, in the same format. One that has waited 2 s is dropped, and counted in `tasks_shed`.

**What is left (4224).** A Resume does not wait, since its call is silent until it is answered, and thousands come at once when a core dies. So a flood of those still fills a thin feeder. Only the home can tell a true one.

**Tests.** `TestAFloodOfAttachesAtAThinFeederDropsNoCallAndKeepsNobodyOut`. `TestKnownAFloodOfResumesFillsAThinFeeder` is expected to fail.

**Runs.** Its outside case dropped no call in seven runs of seven. In the last six, its four processors lost under half a second a run to steal.
