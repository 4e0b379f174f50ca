# Bugs 947, 948 and 999: what the audit still fails

The audit's schedules showed them. [faults.md](faults.md) has the state of each.

**Found by** models that ran the audit from outside. The last record of 0.6.0, at seed 7, had five violations that were never written down: four prepaid UEs with 2.7 to 8.5 kB that passed no packet, and one UE that waited 16 s to attach. Those match bugs 946 and 1051, which are fixed.

| bug | schedule | how it shows | what is known |
|---|---|---|---|
| 947 | `edges` | A call is silent for 300 to 328 ms as its edge restarts in place, and 740 ms on full processors. | In one such run the new process took 270 ms from its launch to its first restored UE. Three other starts took 50 to 107 ms. |
| 948 | `planes`, `blackouts` | A phone waits 11.1 or 11.6 s to attach beside a dead plane, with a lease of 10 s. | `planes` passed at seed 7411 when it was run again, with 550 phones. `TestARestartedPhoneAttachesWithinALeaseOfItsGranteesDeath` shows a cause that fits: the dead plane holds only a grant, which the phone's earlier life may have woken. The attach waits for its lease, and then for the phone's next try: 12.75 s. The judge excuses only a plane that has lately covered the phone. It is the wait of [bug 909](bug-909-an-emergency-caller-waited-out-a-lease.md), whose file has what was tried. A phone that asked again without backing off waited 11.3 s, where it now waits 12.5 s, and would load a home just after a plane's death. No fix meets the test: the plane may have woken its grant and be only cut off, so the home must wait for its lease, and a margin for clocks. |
| 999 | `edge_cores` | `texts/in_order` broke twice at seed 12. | It fits a rescued UE, whose texts pass those that its cut-off core holds. |
| 999 | `edge_cores` | Three or four prepaid UEs lost their PDU session with 5GSM #26 at seed 11, and had credit again 15 s after a cut. | It fits the hold for a silent former core. The judge does not excuse that. |

## After the fixes of 996 and 997

A UE now keeps its session while its credit is held. Four new seeds were run with 550 phones, on three processors that were often full. Four runs of eight passed.

| seed | `edges` | `edge_cores` |
|---|---|---|
| 31 | Passed | Passed |
| 32 | Passed | Time was not judged. Two UEs each lost a packet at one fault and their next, 15 s later, in the cut. The judge takes that for one outage. |
| 33 | A UE could not use its last 4,075 bytes; not traced. Calls were silent for 435 ms at the restart in place, on full processors. | Passed |
| 34 | An idle UE lost its session. Its move had been announced to the edge that then lost its memory, and it had gone to another. | Three texts came after a later one; not traced. |

At seed 21, a UE that had to register afresh beside the cut could not use its last 4,268 bytes. That fits the 10 minutes' hold for what its old core had carried, which is what is left of 999. After a rescue, a model that tested from outside saw 88 kB held so. An old edge that lives knows the true figure, and no message carries that to the home.

## 947: the heap was prepared first

At seed 33 a call was silent for 324 ms, of which the new process took 208 to its first UE. `strace` showed why. It began by claiming 4 GiB and giving them back, in a thousand system calls. A goroutine then mapped huge pages ahead, at 8 to 24 ms each on a virtual machine. Each holds the lock of the address space, which every new thread, buffer and shared segment waited for in turn.

The heap is now prepared a second after the edge listens. From launch to listening, in 24 starts each: 28 to 144 ms before, and 20 to 30 ms after.

**Cost.** The UEs that a restart restores lie on small pages. That was not measured.

**Test.** `TestAnEdgeListensBeforeItPreparesItsHeap`, which printed "its heap is prepared" under a millisecond "after it listens".

**What is left.** On busy processors a start still took 195 and 530 ms, and calls were silent for 320 and 733 ms: seeds 53 and 41. The cure is for the next process to start before the last one exits, and wait only for its sockets. Every supervisor would have to change for that. Not tried.
