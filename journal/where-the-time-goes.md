# Where the time goes

**The problem.** Reports gave each kind of process's total time and the gap's quantiles. They did not say whether a storm is slow because machines are busy, because a few are late, or because all wait. Each of those has another cure.

    go build -o bin/ ./cmd/baton ./cmd/roofline
    bin/baton lab run scenarios/standard-storm.yaml --out out --seed N --timesheet; bin/roofline -where out

On many machines `bench/host.py` does both, and puts the table in the first host's digest.

## One machine

ONE

### What it shows

**Nobody is busy, and no machine is late. They wait for schedules.** The host is over 70% idle in every phase, no thread is busy for more than about a third of the time, and the last machine ends within a second of the median one.

| phase | what it waits for |
|---|---|
| Attach | The lab keeps up to 2,048 attaches outstanding in each crowd, so a request mostly waits behind others. What limits the rate of 4,200 a second is not traced. No thread is over 36% busy. |
| Staging | Storm 1's takes 2 s. Storm 2's follows storm 1, since a session is staged from the core that serves it. |
| N2 handovers | The gNBs spread them over the window's first 30%. The later ones are UEs that data has woken. |
| Idle moves | The edge spreads them from 35 to 85% of the window, to leave its start to calls. **That alone sets the storm's 8.7 s.** |
| Paging | The lab spreads its probes over 5 s. |
| Bills | Edges, and then homes, pass usage on by timers. |

So the storm's length is far from the hardware's limit by choice: its bound is the window. What counts is the processor time, and the gap.

**Processor time** is 9 times its floor at edges, and 5 times at nodes. Three runs with `--profile` split it:

| seconds in the profile | all | sockets | files | scheduler | collector | the rest |
|---|---|---|---|---|---|---|
| Edges | 97 to 101 | 24 to 25 | 0.3 | 3 | 3 | 66 to 70, of which `records` has 9 and `pair` 9 |
| Nodes | 89 to 91 | 27 to 29 | 2 to 3 | 3 | 3.5 | 53 to 55 |

So nearly all of the kernel's time is sending and receiving. No function outside the kernel has over 4 s of the edges' time. A run with 2,000 UEs takes 22 s at edges and 26 at nodes, so about a fifth is the cost of turns that find little to do.

**The gap** is the retune, the air, and the age of the last frame. Its slowest 1% are mostly not the faults': about half are calls between two UEs, which are 5% of all calls, and their commit takes twice as long.
The median is 21 to 34 ms, by the run. In the slower runs a fifth of the typical gaps are no handover's at all, but another silence within a second of it, and a quarter begin as a fault strikes.

## Many machines

MANY

## How it is counted

- **A machine** is a process in a run on one host, and otherwise a host. It has finished a phase with the last UE that it served, or whose answer it gave. Staging and bills are polled at the nodes, five times a second.
- **The limit of a phase** is its units' floor in `internal/verify/roofline`, spread over all the processors, and one round trip from a UE to its home. That round trip is nearly all of it. It ignores the window and the calls that go on meanwhile, so no design could beat it.
- **The floor of processor time** adds up the wake-ups, datagrams, cipher and memory that the run's calls and procedures need, as timed on the first host afterwards. The nodes' floor leaves out procedures and the log.
- **Shares** are from the phase's beginning until 90% of its machines had finished, and include the calls and any other phase that is under way. Hosts' are from `/proc/stat`, and processes' from their `stat` and their threads' `schedstat`. *Queued* is the wait for a processor. *Disk* and *asleep* are from the threads' states, five times a second, so they are rough in a short phase.
- **One request** is from a UE's being told to attach, its leaving a cell, or the probe, until a core has answered.
- **The gap's steps** are means over the middle tenth of the gaps, and over the slowest. The commit is timed when the edge's word of it reaches the lab.
- **Why a machine was last:** a fault struck one of its cores; over 15% of the time for which its host had work was *stolen*; it was *queued* half as much again as its peers; a thread or its host was over 80% *busy*; or it had half as much work again as its peers. With none of those it was *waiting*.

Sampling costs too little to see: edges took 96 to 106 s with it, and 102 to 107 with `--profile` in its place.

**Wrong guesses.** The first table called every process slow, since each was queued for a quarter of the time, on a host that was three quarters idle. A thread that wakes is queued until a halted processor has woken, so that now counts only beside its peers.
And staging seemed to have a tail of 12 s, which was a few spare grants in 25,000.
