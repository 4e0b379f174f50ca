# The time that a shard goes by

**The problem.** The manual said that wall clocks decide nothing but when to stage and page. Two faults showed otherwise: a step of one leader's clock
[undid a confirmed bar](bug-391-clock-step-undoes-a-bar.md), and another [erased a coverage plan](bug-395-clock-step-erases-a-plan.md). Usage also had to be dated where it is carried,
and plans are to renew by the month, so a shard needs a date that it can trust.

## Every use of a wall clock

Found by reading each use of `time.Now`, of a ticker's value and of a field in Unix time, and asking whether Go's monotonic reading survives to the comparison.

| use | decided | now |
|---|---|---|
| A change's deadline | Whether a late unbar runs | The monotonic clock of one term's leader |
| Dropping past moves | What a plan keeps | The agreed time |
| The head of each log entry | The date of records, a new home's first serial, and how many numbers a loss skips | The logged time for dates, and the agreed time for the two spans |
| The sweep | When to stage and page | The agreed time |
| The orbit's announcer, by a ticker's value | Which moves a plane is ever told. After a step ahead it skipped those between. | The agreed time |
| Listing moves | Which are shown. Through a node that was an hour ahead, a whole plan looked erased. | The shard's agreed time |
| A repeat from before a restore | Whether it is refused. The API's clock met the shard's. | Two ages, each by its own clock |
| A consumer's tenure | Only raises a number that is already above all that it has seen | Unchanged |
| TLS | A certificate's dates | Unchanged: it is the standard, and a day is spared |
| A restore's margins, and when old pools are free | The time since the backup | Unchanged: no shard is left to ask. An hour is spared, and the manual says so. |

## The date: options

| option | why not |
|---|---|
| The leader's clock, never falling | One second of one bad clock would stay in the log for good. |
| The median of the replicas' clocks | Clocks fail together: one time server, or one hypervisor, serves a whole site. Three that step ahead for a second would erase a plan. The model's `STEADY` shows it. |
| Monotonic time, with a cap on each step towards the median | After a shard has been off for days, its first entries would be days behind. The skip after a loss needs the true span at once. |
| **The median of clocks that ignore a step for 5 minutes** | Chosen. A process can tell a step, since its monotonic clock does not share it. A start has nothing to compare with, and takes the clock as it is. |

Five minutes is a guess. A longer hold ignores longer mistakes, and delays a true correction by as much. A restart ends the wait.

The logged time was first made never to fall. A model that looked for counter-examples found the cost too high: replicas that share a machine share its clock, and a start believes it.
One start with that clock a year ahead would have given a year's records one date, and only a restore would have mended it.

| option | why not |
|---|---|
| Raise the time that never falls only to what has held for an hour | A mistake of over an hour still lasts for good, and a renewal at midnight would come an hour late. |
| A command that sets it back | Bills stay wrong until somebody notices. |
| **It gives way once it has stood for an hour** | Chosen. It never falls while a majority of clocks are right. Whatever renews by it must name its period, so that a second pass does nothing. |

The cost is that a majority which is far behind for over an hour is believed too. Moves are dropped by the agreed time, which falls at once, so a plan does not wait for that hour.

A first draft let a sibling's reading raise a replica's level, so that it could answer. That let a follower's file raise the log's level, which a test forbids.
A replica now answers a sibling that asks, at any level, and raises nothing.

## The deadline: options

| option | why not |
|---|---|
| Compare it with the logged time | A time that stands still, or lags, lets a late change run. No date is safe for a bound on a wait. |
| The shard's own clock, which adds up what leaders have measured | It may be slow, since it misses elections. A deadline needs a clock that is never slow. |
| **One leader's monotonic clock, and its term** | Chosen. A later leader has applied all that its predecessor logged, so it can say for certain that the change was not made. The API then asks again within its own deadline, so an election fails no request. |

The API shortens what is left by a tenth, because NTP may slew its own monotonic clock by 8%. A large request had a minute to begin, but was answered 503 after 5 s of a shard's silence.
That was the same fault with no clock at all, and the deadline is now the earlier of the two.

`spec/calendar.pml` holds in 2,184,569 states, and each of its 8 mutants fails. Until an upgrade is finalised a shard has only the steadied clock of its leader.

## On real processes

The audit's schedule `clocks`, with seed 1 and 1,100 phones, breaks no rule: the longest silence was 21 ms, and the slowest bar 386 ms. On the last release all three planes lose their plans.

Its first two runs broke no rule either, but could not judge those about time, for stalls of the recorder of 270 and 280 ms. I took the first for a busy machine. The stalls all came after the traffic had ended:
the kernel's stamps do not follow a clock that is stepped inside a process, so each idle gap counted as a wait. The schedule now ends by setting the recorder's clock right.
