# Bug 319: with many routes, a gateway stayed ready on a dead link

**Found by** a model that tested the clients and connectors.

**How it showed.** With 20,000 routes a gateway took 14 to 22 s to notice a lost carrier, and billed all that was sent meanwhile. With 100,000 it never did, took a whole processor, and did not stop on SIGTERM.

**Cause.** For each route with no carrier it walked all routes and asked the kernel. Until that ended, the last verdict stood. It also listed all routes twice in each 250 ms, under a lock that the packet loop takes.

**Fix.** Reading and watching are two jobs.

- A *survey* reads the routes on a socket of its own, and divides the addresses in one sweep by their narrowest route. It groups those spans by table, link and state, into at most 16 *samples* for each group.
- Four times a second the gateway asks the kernel about both ends of each sample, and of each of its own prefixes. That costs the same for any number of routes. A new answer changes the verdict at once, and starts a new survey.
- The interface's own routes are checked by asking for each, and the table is listed only if one is not chosen.

| routes | not ready after, before | now | billed beyond what arrived, before | now | processors, before | now |
|---|---|---|---|---|---|---|
| 20,000 | 14 to 22 s | 0.7 s | 237 to 390 KB | 12 KB | 0.7 | 0.22 |
| 100,000 | never | 1.0 s | 400 KB | 17 KB | 1.03 | 0.06 |
| 1,000,000 | not run | 0.6 s | | 11 KB | | 0.07 |

These are single runs of the finder's script, on two processors of a busy machine, at 20 KB a second. The processors were sampled for 3 s, which may miss a survey. With 10 routes two runs took 0.1 and 0.7 s, so that spread is not the routes'.

| other way | why not |
|---|---|
| Only make the walk linear | Listing a million routes still takes seconds, and a dead link would be billed for that long. |
| Follow the kernel's route notifications | It sends none when a carrier is lost or a link's routes go with it, and a copy of the table would have to be kept in step. |

**Cost.** With many routes, a single new route or blackhole is seen only at the next survey, which is ten times a reading's length later. Where a group has over 16 spans, the ends of a sample stand for the spans between them.

**Test.** `TestAGatewayWithManyRoutesNoticesADeadLinkAndStops`. The survey has since been [replaced](gateway-egress.md).
