# What the simulated phones cost

**Problem.** The crowds saturated before the nodes did. One that was 5 ms behind then stopped sending, which took the load off the cores just when a run
should have shown what they do under it. Nothing in the report said so. The goal was half their processor time.

## When behind

The crowd had stopped sending for a reason: with answers waiting unread, its phones repeated requests and left healthy cores.
Now it sends by the true time, and its phones' timers go by a clock that stands where the reading has got to. The record is in true time, so no lag is taken out of a figure.
A frame that is over 400 ms late is counted as lost and not sent. The report says that the lab was the limit once a crowd has sent or read 60 ms late.

The price: stopping was back-pressure. A machine that is too small for a scenario used to limp through it, and now drops its calls, and says why.

## Half the time: missed

| tried | result |
|---|---|
| A turn every 2 ms in a busy crowd and every 1 ms in another, from 0.5 ms, on a steady beat | Kept. Turns were thought to be half of the cost, and are now 15%. It adds about 1 ms to each measured delay. |
| Fetching ahead the flows and outlays that acknowledgements brought; no map for each frame; checksums from words | Kept: a tenth less. |
| No expanded key for an idle phone | Kept: 12% less in `burst`. |
| Fetching ahead 24 frames in place of 128 | No better. |
| Sending on a grid of slots, so that most turns send nothing | Not built. It would hand the nodes fuller datagrams than phones do, and flatter them. |
| Timing a frame by when it was due, not when it was read | Not built. That subtracts the lab's lag from a figure. |

Acknowledgements, stamps and ranks made a frame dearer by as much as all that saved. In `one-storm` on 32 processors the crowds took 22.1 and 25.9 s, against 22.3 and 23.7 at 765f78d.
The profile is flat, and mostly waits for memory: a call has about 5 KB, in a dozen objects, and is touched six times in 20 ms. Halving that needs one small record for a settled call, as the
serving replica has. The lab would then no longer run the code of a real phone.

What does help is smaller crowds. A crowd is one goroutine. With two of Tidewater's planes it was 85% busy at 765f78d, and 99% with acknowledgements, so the storm put it behind for good and
every call dropped. A crowd now has 25,000 phones at most. Ten planes then dropped no call, but ten crowds took 177 s where five had taken 111 s at 765f78d.
They were still turning every 1 ms, so a crowd's idle phones now count towards its pace. A second run, in which the machine's host withheld a third of its processors, dropped every call.
