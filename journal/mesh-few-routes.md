# Two legs where routes are few

Four cases put one link, node or site on both legs. Figures are from the lab, one run each, unless they say otherwise.

| case | before | cure | after |
|---|---|---|---|
| Two ground cores, and their link is cut | 1,055 frames lost; 230 ms of silence | A plane holds the alternate | None; 68 ms |
| One relay plane, and one of its nodes dies | 141 ms, when the legs happened to share it | Each pair of nodes returns to its own relay, and leg 1 takes the primary | None lost |
| A site fails under calls between phones on different cores | 260 frames lost | Keep to the leg's own sites between anchors; both legs down | None in 80 simulated runs |
| Five sites, and one is lost | 216 frames lost | Where the relay is at a third site, leg 1 also goes direct | The same |

**Leg 1 twice.** A plane makes a ground link 40 ms longer. With leg 1 only there, the death of any node on leg 0 would cost 40 ms, where it had cost nothing. So leg 1 goes both ways.
The first version sealed two datagrams, so that each route was measured by its traffic. But then a hop copied an uplink frame, and a phone that sends a packet anew after both legs were refused relies on none doing so.
It is now one datagram, whose second arrival the replay window drops. Probes measure both routes. The price in `ground-link-cut` is 16% more feeder bytes.

**Finding the site's case.** Sites cut off or lost under calls to the ground lost nothing at three sites, with or without handovers, on the old code too. It took calls between phones, or more sites.
A call between phones has four stretches, each on two of three sites, so no choice among the addresses' own replicas can keep the legs apart. An anchor replica keeps nothing for a packet, so any will do.

**What failed.**

- *The verdict on a slow alternate.* After a cut, reports take 35 ms longer too, and the alternate was given up with the direct link: up to 7 frames lost. Its allowance came from round trips, which those same late reports had spoiled. It now comes from one-way delays.
- *Five ms of slack on that verdict* cost a mute anchor 105 ms of data, where 100 is allowed.
- *Believing any late report.* A report of the last probe before a cut brought a dead route back, and 130 ms of data was lost, in 1 of 150 seeds. Asking for two answers did not help, since a cut hides a whole round trip of them.
- *Doubting every late report* kept a working alternate out of use behind a flapping feeder: 180 ms. The doubt now applies only while the direct link is quiet.
- *Trying a second node of the same relay core first.* It filled the table with a route that died with the primary.

**The search.** With one leg, and four of five planes cut from the ground one way, 2 of 250 seeds of `TestNoSingleFaultDropsACall` had been silent for over 290 ms, and the changes above made it 7.
The first round of the search missed, and the next was put off because the peer was still heard. Lending a scout's way to the target's lost siblings left 5. Putting off only the third round left none.
Lent without conditions, the way to a healthy replica overrode the way to an isolated one, which then lost 130 ms of data.

**`busy-site` on three processors.** Its 21 nodes take 30 to 41 processor-seconds in 20 s, where the last release took 22 to 23 and lost 316 to 972 frames. Of 12 runs, 3 lost nothing and 3 lost up to 5 frames.
The other 6 fell behind, and 4 of them dropped calls, once all 720. Five cores that all talk to each other make thin bundles: 4.4 frames a datagram against 9.4, and three times the datagrams.
No one change accounts for that. With one anchor there were 5.0 frames a datagram; without the two cures for sites, 4.3; without shortcuts between phones, 4.4.
