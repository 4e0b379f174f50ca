# Bug 2702: calls that begin together passed `transit_calls`

**Found by** an [outside check](outside-check-of-lanes-and-loans.md#findings): a gateway with a budget of 6 carried all of 24 calls. It measured calls by their packets, and took about 200 ms to tell the serving shards that it was full.

Each option ran in the simulation: 6 settled calls, then 48 at once which keep dialling, against a budget of 18.

| the anchor or gateway | calls carried 10 s later | why |
|---|---|---|
| Refuses every call under 400 ms old, once it is a tenth over | 10 and 11, one seed | Each wave of redials overran it, and lost those that would have fitted. |
| Refuses a share of those, by lot | Over 21 in 27 runs of 32, up to 38 | A call is established after one or two measurements, so a bad draw is never corrected. |
| Counts new calls one by one, and tells the origin | Over 21 in 13 runs of 16, up to 32 | The call kept its place at its serving shard. By the code, each end's second leg also tells the other to wait no longer. |
| **Counts them one by one, and tells the serving shard** | 12 to 21 in all 32 | Chosen. The call loses its place, like any that is displaced. |

Only the serving shard can tell a new call from the second direction of one that has been ringing. So it acts only on a call that it admitted in the last 600 ms.
With real processes, that gateway now carries 7 of the 24.
