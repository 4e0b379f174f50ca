# A load in the simulation

**Problem.** The release before got worse wherever time was short, and 20,000 seeds had said nothing: a turn took no time, so no seed ever shed a packet.
A separate tool, which played the lab's scenarios on modelled processor time, reproduced the collapses in seconds. But it checked no promise.

| option | verdict |
|---|---|
| Keep that tool beside the simulation | Two simulators, and overload still unchecked. |
| Thousands of phones in the simulation | A node is full at several thousand calls. Each phone has its own radio and checker, so by arithmetic a seed would take minutes. |
| **A few dozen phones, each weighed as hundreds** | Chosen. A seed takes 0.7 s. The product needed one seam, since the governor counts packets against a least capacity. |

A cost is by the byte, and not by the frame. That needs no look inside a sealed datagram, so it is the same for a gateway, and outlives a change of format. It overstates data beside voice.
An overload measures what its host is doing and then slows it to match, so the seeds go on reaching overload when frames get cheaper.

## What I got wrong

- Two overloads of one host multiplied, and a nearly idle host could be slowed 200 times. One turn then took longer than the rest of the run: 14 seeds of 600 failed for want of progress.
- I weighed the mesh's probes too. A world of 26 nodes then stayed full for 30 s with no call in it. That was the model's fault, since probes do not grow with phones. It did show that lateness makes more probes.

## What it found

Of 10,080 seeds at 6df2ba8, 45 failed with a load and 2 without.

| seeds | what | cause |
|---|---|---|
| 1 | A packet went out of two gateway nodes | A phone repeated packets for a replica that had missed its ticket, and did not count that. It then took the refusal of one sending for the refusal of all, and stamped the packet anew. |
| 37 | Over 100 ms unbilled when a gateway node was killed | Mostly an overloaded anchor, which dropped the frames that acknowledgements ride on while it confirmed their datagrams. Keeping those cured 25. |
| 3 | Unbilled downlink | I did not trace these. The checker then lacked the allowance for a shard with no quorum. |
| 4 | No progress | The one that I traced was the weighed probes. |

What is left of the second row is a gateway that dies while its datagrams are being lost. One that gets through confirms the link, and says nothing of a given phone's acknowledgement. With 60% lost, seven in a row were.
Of 4,104 seeds at 0363238, two failed so, with 440 and 480 ms unbilled. A third left 1.2 s of downlink unbilled where 1 s is allowed, when a phone was switched off at an overloaded core that was losing nodes; I did not find its cause.
An exact bound needs each phone's count confirmed, and waiting for that lost up to 44% of frames on long links.

## Drawing more of one thing

With attaches, jumps and cuts drawn several times as often, 2,200 seeds broke no rule of ownership, and one overspent a balance. A phone had detached, and the home ended its session with the spend that the core had last logged.
The next phone attached before the last counts came. A surrender now carries the phone's own figure.
