# Bug 721: the gate to a busy host kept shutting (partly fixed)

[peak-with-recorders.md](peak-with-recorders.md) has the first part.

**Found by** the simulation, once changes to messages had dealt its seeds anew. With a stalling and a busy anchor replica, 5 seeds of 30 had more than the 18 silences that are allowed.

**How it was traced.** Each shutting of a gate was printed, with what both routes showed.

**Cause.** The direct route to the busy host was known to have transient queues. The alternate has the same ones, but must carry frames to prove that, and each queue shut the gate before it had.
So the gate shut several times a second for as long as the host was busy. Calls had one leg, and heard each stall of the other host.

**Fix.** The direct route's finding explains another route's queue, up to its own swing and at most 40 ms.

| rule | silences of over 100 ms, in 30 seeds | most in one seed |
|---|---|---|
| Before | 349 | 42 |
| Tried: the alternate keeps that finding as its own, for 3 s and up to 150 ms | 54 | 6 |
| The fix | 60 | 13 |

With the tried rule, second legs cost a call 280 ms on a thin link, in `TestTheSecondLegCausesNoOverload`.

**Cost.** Beside a busy host, second legs can build a queue of 40 ms on a thin detour before the gate shuts.

**What is left.** Where the busy host is that of the phones and the gateway, an uplink was silent for 307 to 329 ms in 3 runs of 60. That was not traced. The other 60 runs passed.

**Tests.** `TestCallsOutliveAHostThatKeepsStallingBesideABusyOne` printed "9 calls have 22 silences of over 100 ms". `TestNoCallDropsAtAStallingPlaneWhileItsPhonesAndGatewayAreBusy` is expected to fail.
