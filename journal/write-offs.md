# Giving back credit that was spent and never delivered

[Acknowledgements](acknowledgements.md) replaced write-offs in 0.4, and [a spend for each session](spend-per-session.md) replaced the hold on half of the credit.

**Problem.** Service must stop on what was *sent*, since only the sender knows that in time. The bill is what *arrived*. After an anchor's outage a prepaid phone has spent
its allowance while its balance is untouched. The first release billed the loss: 3 MB spent for 0.24 MB delivered.

A spend is merged by maximum, so it cannot fall. The home raises the allowance, and the amount that it counts as spent, by the same figure. The balance needs no new state.

## When all the counts are in

| option | verdict |
|---|---|
| Wait some seconds | A gateway that is cut off holds the counts. The phone spends the write-off, gets another, and so on without bound. |
| Wait for the session's own former owners | Receipts come through any core, and the uplink through any gateway. |
| Heartbeats in every counts stream | Log writes at every idle plane and home, for a rare event. |
| Ask everybody, only while a write-off is due | Chosen. Each says where its counts end now, and the home waits until it has applied that far. |

With the polls taken out, the property test overspends within its first hundred runs. The price is that any silent core delays every write-off, until it is given up after a lease and 10 minutes.
It is given up once, not for each round, and the home goes on asking it so that it is waited for again when it returns.

At first a round both waited and polled. In the lab, 300 callers ran dry within 2 s of one another behind a dead anchor, and nearly all missed the first round:
they had service again after 23 s. With a clock for each spend it is 15 s, and nothing is overspent either way.

The first version wrote off the merged spend. A replica's includes downlink that was lost, and the model found a phone taking bytes through another replica
that vanished in the maximum. Only the phone's own figure is written off now. It travels as one more running count, so it is repeated until it is saved.

No poll reaches a phone. What was sent to other phones and has no receipt is therefore left out of the write-off for 10 minutes.

A phone that never acknowledges its downlink is billed nothing for the last 256 kB, and would get that back in every round. So write-offs stop at 16 MiB more than was paid in.
A limit of a quarter of the bill was proposed, and would have stranded an honest phone that sent its whole balance into a dead anchor.

## A phone that starts afresh

A phone that loses its memory forgets what it spent on board a cut-off plane, and nobody else knows until the plane returns.

| option | verdict |
|---|---|
| Hold nothing back | It can spend the whole balance again. |
| Hold back all that the plane could have carried | With an uncapped plan that is the whole balance. People restart their phones when a plane dies, and each would then have no service for 10 minutes. |
| Hold back on a resumption too | An honest phone that resumes still has its spend, so this would hurt only the honest. |
| Hold back half, on an attach | Chosen. It overspends only if more than half of the credit went on board within one lease, and is stopped early only if it spends the other half before the plane reports. |

The held half is simply counted as spent, so the write-off returns it, with no mechanism of its own. For that, a write-off became due when the doubtful amount is as large as the credit left, and not only when none is left.
The simulation found one case more, once in 8,000 seeds, of 1,000 bytes. A phone attaches anew while its owner is in reach, and its own count lacks bytes that only the replica paid for. The new session starts
before that replica's last reading has reached the home, about half a second later. Making each prepaid attach wait for that reading would close it, and has not been built.

A phone that lies, and resumes, is still not held: it is billed when the plane returns.
