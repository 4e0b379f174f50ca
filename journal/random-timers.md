# Drawing the timers

**Problem.** At `765f78d` the simulation passed 20,000 seeds, and real gateways doubled packets in 16 of 60 returns. A dozen timers decided which node sent a packet.
They were tuned for the delays that the simulation had, so it could not see that they mattered. The rule now is that a timer may lose a packet, and never double or bill one.
That needs a test which knows nothing of any timer, and covers those that are added later.

| option | verdict |
|---|---|
| Make the 160 constants variables | Rejected. It changes the product for a test, loses constant folding on the packet path, and a new constant escapes. |
| Give each process a clock of another rate | Rejected, though it needs no rewriting. It scales all of a process's timers alike, so two timers of one node never change places. It also breaks the leases' assumption. |
| Rewrite the declarations in an overlay | Rejected. A constant that is derived from another, or sizes an array, must stay a constant. |
| Rewrite the *uses* in an overlay | Chosen. `go/types` finds every constant expression of a duration's type, and wraps it in a call. The declarations stay, so everything compiles. It takes 4 s. |

A factor depends on the seed and the timer's name, so a new timer leaves the other draws alone, and `BATON_TIMERS_ONLY` can bisect.
The factors are the process's, and some tables are filled as it starts. So each seed has a process of its own, which costs 6 ms of about 180.

Drawn timers may starve a phone: one that gives up after a tenth of its patience never hears a far core. The rule allows that. But bills can be judged only once
usage has drained. So the timers get their values back up to 15 s after the healing, and the run then demands progress as usual, with ten times the patience.

## At `765f78d`

With the simulation of `1741d45` and no allowance beyond those of the promises, 12 of seeds 1 to 300 fail:

| what | seeds |
|---|---|
| A packet is taken twice | 41, 224 |
| More is billed than was delivered | 15, 271 |
| More is unbilled than a death allows | 3, 24, 66, 100, 138, 201, 251, 276 |

## Wrong guesses

- The first rewriter scaled `neverCut` and `unmeasured`, which are durations that stand for "never". Constants over a year are now left alone.
- With all of 200 timers changed at once, few packets get through, and little is tested. Half the seeds now change only a tenth or a third of them.

## What the strict checks then found

Both kinds of seed found these in the new flows and acknowledgements, at one or two seeds in a thousand. Each was mended in the product.

| found | mend |
|---|---|
| With `reportAfter` ten times as long, a phone that was switched off took seconds of its bill with it. | It reports by count too. |
| A deaf core went on sending to a phone that was then switched off. | A replica stops when a report is overdue. |
| A gateway that could hear and not be heard delivered for 1.7 s, and died. | It sends nothing out unheard. |
| A gateway stopped cleanly after 3 s, with its homes out of reach. | It stays for a minute. |
| A detached phone waited 16 s or more between late reports. | 2 s. |
| With a full pool, a second device got the address on which the first had just woken a grant. | The attach waits. |

At `f382236`, seeds 2,101 to 3,600 all pass with the timers as written. With drawn timers one fails: seed 3271 leaves 600 bytes unbilled, where 360 are allowed.
