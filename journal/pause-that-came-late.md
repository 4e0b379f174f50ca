# The gateway test that failed by chance

**Found by** CI, once: `TestAGatewayBillsOnlyWhatItsInterfaceTakes` said "after a pause, the gateway sends out [21 41]". The test sends SIGSTOP to a gateway, then packets 21 to 40, and
SIGCONT a second later. None of the twenty may come out. It was taken for fault 82 until shown otherwise.

**Making it fail.** Thirty runs on three idle processors all passed. Beside eight busy loops on those processors, packet 21 came out in 71 of 225 pauses, and packet 22 once.
That trial also noted when each packet arrived, and when `waitid` reported the stop.

| | after the signal |
|---|---|
| Packet 21 arrived | 0.16 to 9.5 ms |
| The process was reported stopped | 0.3 to 137 ms |
| SIGCONT | over 1,100 ms |

**Cause.** Every one of the 72 came out before the pause, and none after it. `kill` only queues SIGSTOP for one thread. The packet loop is another, and runs on until the first has had a
processor. A packet crosses the three hops in 0.2 ms. The test counted a packet that was on time as late.

**Fix.** `proctest.Signal` returns from a SIGSTOP only when every thread is stopped, and all three suites that pause processes use it. The test's packets, times and verdict are as they were.

**Also found.** Reading the loop for a pause at each point showed one point that was not covered: [bug 225](bug-225-pause-between-two-clocks.md). It cannot have caused this failure, which needs packet 21 to be read
before the stop. One point cannot be covered: a process that stops between its last look at the clock and the `write` sends that one packet late.

## Two more

CI then refused the release for `TestStatusWarnsOfWhatOneSiteHolds`: [bug 272](bug-272-stalled-node-called-down.md). The operator's tests had been running 32 federations at once on 32 processors, and now run 8.

Repeating the lab's tests found another in its third run. Three of them drew a port out of 6,000 at random, and the first host listens on all addresses, so two collided and one waited five minutes to fail. Each now has a range of its own.
