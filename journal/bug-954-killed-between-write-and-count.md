# Bug 954: a gateway that was killed between a write and its count left those packets unbilled

**Fixed where the kernel allows it:** from Linux 6.5, unless `io_uring` is forbidden. Elsewhere a kill loses one write of each lane, where it lost a whole turn's.

**Found by** a model that tested the core from outside: 6 packets in 84 kills, at 4,000 packets a second, with `/dev/shm` intact.

**Cause.** A turn's packets were written to the interface, and then put on the slate. A kill takes effect when a system call returns, which is just between the two.

**Tried,** in a small program apart from the gateway. It writes to a TUN interface in a loop, keeps a count in shared memory, and is killed. The interface's own counter is the judge.

| the count is made | kills | too low | too high | |
|---|--:|--:|--:|---|
| Straight after each write | 300 | 300 | 0 | So counting after each write, and not after each turn, cures nothing. |
| Straight before each write | 3,300 | 0 | 6 | It bills what was never delivered, which no promise excuses. |
| By the kernel, within the call | 300 | 0 | 0 | The process takes 70 ms to end, and not 0.3. |

The third writes by `io_submit`, with its control block in the shared memory. The kernel clears the block's `aio_key` in the call that makes the write, so the next process can tell whether that was made.

So only the kernel can make the count, within the call. With `write` alone no order of the two steps is exact.

| a call that leaves a trace in the caller's memory | verdict |
|---|---|
| `io_submit` | The trace lacks the result, so a refused write would be billed. The interface and its routes would outlive a kill by 70 ms, of a call's 300. |
| `sendmmsg`, which stores each length | A TUN queue is no socket. |
| `sendfile`, which stores an offset | Tried from a memory file, and with `splice` from a pipe, on Linux 7.3. A TUN queue that takes the same packet by `write` refuses both, with EINVAL. |
| **`io_uring_enter`, with the ring in the shared memory** | Chosen. The completion has the result, and 64 bits of the caller's. |

**Fix.** A tally gets its slot on the slate before its packet is queued. The goroutine that writes the packet raises the slot itself, straight after the write.
It writes through a ring of one entry, whose 64 bits name the slot and what it will come to. The next process raises the slot to that if the result is a success. That can be done twice with no harm, so the next process may be killed too.
The slate keeps its format, and the rings have a file of their own, so either release reads what the other leaves.

**Cost.** A write of a small packet takes 3.2 µs, and not 2.35, on a busy AMD EPYC processor. Only segments of one count are joined. Submitting a lane's whole batch in one call would win that back, and was not tried.

| 48 stops at 4,000 packets a second, on real processes | packets unbilled |
|---|---|
| 0.6.0, killed | 2 |
| Now, killed | 0, 0 and 0 |
| Now, stopped cleanly | 0 |

None billed a packet too many.

**Tests.** `TestAGatewayThatIsKilledJustAfterAWriteLeavesItsCount` kills at each step of a write. Its earlier form demanded a count for a packet that had only been queued, which would overbill. `TestTheKernelRecordsTheLastWriteThatWasTaken` has the real ring.

Without a ring that leaves `io_submit`, which bills refused writes and costs a call 70 ms at each kill, for one packet a lane. `TestAGatewayWithNoRingThatIsKilledInAWriteLeavesItsCount` is expected to fail. It plays the slate, and no kernel.
