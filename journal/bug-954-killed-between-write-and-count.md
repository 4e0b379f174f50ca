# Bug 954: a gateway that is killed between a write and its count leaves those packets unbilled

**Open.** `TestAGatewayThatIsKilledJustAfterAWriteLeavesItsCount` shows it.

**Found by** a model that tested the core from outside: 6 packets in 84 kills, at 4,000 packets a second, with `/dev/shm` intact.

**Cause.** A turn's packets are written to the interface, and then put on the slate. A kill takes effect when a system call returns, which is just between the two.

**Tried,** in a small program apart from the gateway. It writes to a TUN interface in a loop, keeps a count in shared memory, and is killed. The interface's own counter is the judge.

| the count is made | kills | too low | too high | |
|---|--:|--:|--:|---|
| Straight after each write | 300 | 300 | 0 | So counting after each write, and not after each turn, cures nothing. |
| Straight before each write | 3,300 | 0 | 6 | It bills what was never delivered, which no promise excuses. |
| By the kernel, within the call | 300 | 0 | 0 | The process takes 70 ms to end, and not 0.3. |

The third writes by `io_submit`, with its control block in the shared memory. The kernel clears the block's `aio_key` in the call that makes the write, so the next process can tell whether that was made.

**What is left to try** is that way, in the gateway. It is not built. It needs:

- each queued packet's tally and size on the slate before its write, for every lane and both shifts, and so a new format of slate;
- a rule for a last write that the interface refused, since the mark does not have the result;
- a measure of what `io_submit` costs a packet, and of whether the slower end delays a failover.
