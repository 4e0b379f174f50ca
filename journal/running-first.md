# The packet loop runs first

**Problem.** On separate machines of 3 processors, a survivor's packet loop filled when its sibling died, and its queue of 40 to 70 ms was the tail of the gap. Yet the machine was a quarter idle.
The thread's own `schedstat` said why. In each 100 ms of a storm it ran for 50 to 75 ms, and **waited for a processor for 10 to 44**. The network's threads are woken by its sends, and the kernel runs them where they were woken.

Three planes of 25,000 phones with 12% in calls, a storm, and a leader's death, on 27 machines. The figures are over all plane nodes, for each 100 ms of the storm, from two runs each, in turn.

| the loop's thread | time in turns, ms | waiting, ms | mean of the longest queue, ms | periods with a queue over 15 ms | gap p99.9, ms |
|---|---|---|---|---|---|
| Ordinary | 53, 45 | Not comparable | 6.1, 6.3 | 15, 13 | 55, 53 |
| The whole process at niceness -15 | 53, 46 | Not comparable | 6.7, 5.7 | 19, 13 | 78, 63 |
| That thread at niceness -20 | 50, 51 | 12, 12 | 6.3, 5.4 | 15, 8 | 59, 76 |
| **That thread under `SCHED_FIFO`** | **39, 40** | **0, 0** | **4.3, 3.9** | **7, 4** | 60, 53 |

The first two rows' loops were not tied to one thread, so their waits could not be read. An earlier pair with 10% in calls gave a survivor's longest queue as 60 and 26 ms when ordinary, and 16 and 18 under `SCHED_FIFO`; the gaps were 66 and 42 against 42 and 45.

**Chosen:** `SCHED_FIFO` at the lowest priority. By itself it frees a fifth of the loop and halves the long queues. It did not move the gap in these runs, whose tail had other causes; it matters only when the loop is nearly full.

**Guessed wrong:** that a lower niceness would do. It changes a thread's share over time, and a packet loop needs the processor now.

**Why only with a machine to itself.** A full loop under `SCHED_FIFO` takes its whole processor. Where nodes share a machine, they would starve each other's logs, and overload would become elections.
The federation file shows who shares an address, so no option is needed. The lab's crowds do the same on machines of three processors or more; that was not timed apart.
