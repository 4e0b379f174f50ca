# Admitting calls by budget

**Problem.** Past its limit a shard shed calls by a hash of their addresses, so arrivals cost the calls that were there first ([bug 95](bug-095-overload.md)).
In `thin-target.yaml`, 9,000 calls move to a plane that has 1,000, and whose links hold about 2,750. With the [throttle](bug-392-signalling-shares-the-voices-loss.md) alone, 798 of the settled calls dropped, none was clear, and 1,100 were clear in all.

Shedding afterwards had been tried six ways, on a shard with processors for about 2,500 calls of 10,000. It kept 587 to 1,014 as it was; 649 to 1,623 with backoff; 1,015 with a level led by the queue;
227 by thinning every call; 398 and 509 by refusing the uplink alone; 968 and 1,533 by ending both directions.

## Where to decide

| option | verdict |
|---|---|
| In READY, at the target's leader | It covers only handovers, the leader does not know who is in a call, and an edge's UEs move with no READY. |
| Places in the log | A place decides no owner, and a new call would wait for a disk. |
| Every replica knows every call | Exact, but siblings would always exchange frames, and the mesh has less patience with such peers. |
| A call's age in its packets, so that every hop sheds the newest | Old phones do not write it, and a call that is old at its source must be new at its target. |
| Measure a link ahead, by the spacing of a train of datagrams | Not built. Hosts batch datagrams, and a wrong figure would refuse calls on a sound link. |
| The replica of the first leg decides, and replicas swap counts near a limit | Chosen. With room to spare, all that is sent is one question and answer on each leg of a moving call. The mark that origins already put on a new call tells it from one that has changed replicas, so a restart loses nothing. |

A refusal must stop the downlink at the anchor. A gateway's own backoff lets three frames through at each try, which at ten times the budget is a quarter of the link (reasoned).

Counts are a tick or two old. With an equal share of the room for each replica, a burst overshoots, so each takes half a share, and a call that finds that spent is carried and asks again.
Rounding that share up still overshot a budget of 12, and taking the excess back left 9 clear. So the last places go one at a time.

## Finding a link's room

Nobody tells the plane of `thin-target` its rate. Arrivals add 60% of the link each second, so its 100 ms queue overflows about 350 ms after it first shows.
The trials were played on the whole simulation, with 24 settled calls and 216 arriving on pipes for about 110, and in the lab. Each row adds to the one before.

| trial | simulation: settled calls clear, by seed | lab: settled clear; all clear |
|---|---|---|
| The shard cuts together, to 90% of what fits, after 240 ms of shortage behind shut gates | 5, 13, 11 | 0; 0, and 103; 135 |
| Second legs turn to the primary by degrees, and the gate need not be shut | 13, 14 | |
| They also turn back by degrees, and a queue counts however much jitter there is | 17, 16 | |
| Each replica cuts for itself, after 120 ms of a 40 ms queue, to 85%. The limit doubles in 8 s, not 4. | 24, 24 | 918; 2,214. 693; 1,518. 840; 2,237 |
| Cuts may repeat, and go to 80% or to the measure. The limit doubles in 16 s. A primary that is only just full is not left. | | 668; 1,099 |
| The measure is trusted only with the calls of the last 500 ms | | 1,000; 1,788 |
| A few stray calls to another anchor replica confirm no queue | | 1,000; 2,149. With another seed, 1,000; 2,390 |

The lab shared its machine, and its phones ran up to 50 to 710 ms late in these runs. So one run says little, and most changes were made for what a trace showed:

- **Second legs did more harm than arrivals.** When the alternate filled, all of leg 1 moved to the primary at once, which was 90% full. Its load went to 210%. Other planes' second legs came back over the thin feeder in the same way, every 1.5 s.
- **A nearly full link hides its queue.** It has milliseconds of jitter, and the mesh's allowance for that let a queue reach 97 ms unseen.
- **Each replica has its own queue.** One stood at 160% for two seconds while the shard waited for a second opinion. Once a link is known to be thin, one replica's word is enough to take back its own trial calls.
- **Leg 0 fled a 30 ms queue** to the detour that carried leg 1, which went to 144%.
- **A first measure can be far out.** Just after a stall it read 36%, and the cut left a third of what fitted.
- **One cut was not enough.** A storm's own signalling takes a tenth of the link, and a cut to 85% left it 8% short for 3 s.

**Guessed wrong:** that a node's measure of its processor could be used at any load. With 1,000 calls on a busy machine it gave a budget of 2,300, and 5,000 once it had twice the calls, since an idle loop spends its time on turns.
It now counts only after the node has shed for 300 ms. Second legs are half the load, which is the slack for that time.

## What was not deleted

The aim was to leave the mesh no voice to shed. A throttle without the siblings' word of a flood and without the peer's level is in [paths/](paths/admission-plain-throttle.patch).
On a link with no serving shard to end calls, it kept 0, 0 and 28 calls of 200 whole, against about 120, and a message waited 2.7 s. Such links remain: between anchors and gateways, to one sick node, and all of them below level 4. So the throttle stays behind admission.
The processors' ranks stay for the same reason, since anchors and gateways have no budget.

## The processor

On the simulation, a shard whose processors give a budget of 18 has 9 calls, and is handed more in one window:

| calls in all | 24 | 48 | 96 | 240 |
|---|---|---|---|---|
| Whole | 18 | 18 | 4 | 0, and some phones were still unserved 2 s after the window |
| The same, if the source ends a call that has no place and moves it idle ([patch](paths/admission-end-at-source.patch)) | 18 | 18 | 4 | 0 |

So the refused calls' voice is not what fills it. Handovers, pings and beacons are the likely rest: every phone there has its own socket. They were not measured apart.
The patch was left out, since it also ends a call whose target was full only for a moment.

In the lab, a plane's three nodes were kept to one processor, with 1,500 calls, and handed 10,500. No phone was stranded and the slowest bar took 87 ms, but 982 of the settled calls dropped. The trace shows two flaws:

- The budget held at about 3,900 for two seconds. Then it lapsed for 400 ms, as the nodes had stopped shedding, and 2,000 waiting calls came in. Most were taken back, and with 4,470 the storm's own work halved the measured capacity.
  A budget that has refused calls should fade, and not end at once. That must first be shown not to refuse calls after a passing stall.
- The book went on admitting while the node's level shed established calls, which kept that level up for ten seconds.

## Limits from the file

`full-budget.yaml` has 80 settled calls, and 1,920 that attach in 2 s and go on redialling. One run each:

| capacity | settled calls clear | others clear |
|---|---|---|
| 200 calls | 80 | 122 |
| The same with standard UEs, and 720 dialling | 80 | 122 |
| A radio of 25 Mbit/s, of which calls may take 90% | 18 | 1 |
| Or 65%. Chosen. | 80 | 70 |
| A feeder of 10 Mbit/s, 90% | 64 | 45 |
| 65% | 57 | 59 |
| 65%, with the cap beginning after the attaches | 80 | 97 |

The budget for datagrams has been played only on the package's own model, since the lab has no such cap.

## Since then

The rules above for a measured link and processor acted on a queue of 120 ms, and so ended calls for stalls. [Proving a limit](proving-a-limit.md) has what replaced them, and how the processor's two flaws were mended.

## Limits at level 6

- An anchor or a gateway with no `transit_calls` keeps no room for a death. Once it is short of time it sheds by rank, new calls first.
- A refused call's handover still costs its target about as much processor time as a second of a call. If the window leaves too little time for those beside the older calls, the shard loses some of these too.
- A storm can overfill a thin link before it is measured. State its rate in `capacity`.
- A delay that drifts up by 40 ms costs the calls that begin meanwhile a trial: about 1.2 s of thinning. With over 6% of loss it also costs older calls one.
- A sudden surge of new calls cannot be deferred. Against a limit that is only measured, it hurts other calls for up to a second.
- Attaches are not rationed. A thousand a second can overfill a feeder of 10 Mbit/s under admitted calls.
- A policer, a queue under 15 ms and a thin radio are not measured. Give their rates in `capacity`.
- Against `calls`, every call counts as one place, whatever its rate, and so does marked traffic that is sent to an idle phone. A phone that has changed replicas here is believed when it says that its call is established.

### Nodes that are too slow

A shard that has as many calls as its nodes can carry, or a queue that stands at 60 ms, first defers reservations. If those calls last, it refuses others. It then sheds all data and second legs, to leave time for the handovers of those that it has refused. A measured budget rises by at most 15% a second. With one node of three dead, it is two thirds of the measure. It ends once it has not been reached for 10 s.

The calls that came with the shortage give way to the older ones. They are those since its surge began, and at least since 1.6 s before it was proved.

| a replica's queue | the replica |
|---|---|
| Stands at all | Ends the beacons of phones that have no established call there |
| Is over 60 ms | Sheds all data and second legs. It does not answer for refused calls, whose sources therefore keep them. It ends the calls that came with the shortage, newest first, down to half of its share. |
| Is over 100 ms | Ends that many at once, and drops the packets of the rest of them |
| Reaches 150 ms | Ends older calls too, if their packets alone are too many |
| Passes 190 ms though every packet is dropped | Sheds by lot, since it reads no packet that it could refuse |

If the older calls were under half of all, the last two steps wait for 300 ms, and so may those calls' packets.
Replicas tell each other their calls' ages during a shortage, so that order survives a replica's death.
A call that its target has refused is ended as its source releases it, and so moves with no packets. Such phones spread their moves over the whole window.

### A link that is too thin

The mesh first sheds data and second legs, and measures the rate at which the link still delivers. Whatever data and second legs still get through, at any of the shard's replicas, count as room for calls.
As the queue grows, the shard defers reservations, which then return at 15% of the link's calls a second unless `feeder_mbit` is stated. Next it *thins* the newest calls to one frame in 100 ms, which it can undo. A queue at only one replica does not count, since each call has its other leg.

A path that gets longer, random loss and other senders' traffic all look like such a queue. So thinning is a trial:

| with calls thinned, the queue | the shard |
|---|---|
| Drains, and the link still delivers less than the whole calls need | Ends the calls that do not fit, once the shortage has lasted for 800 ms, and refuses others |
| Drains faster than that | Ends none: another sender has yielded |
| Stands | Thins more calls every 600 ms. If the link then only delivers less, it makes them all whole again. It tries no more for 16 s, unless the link gets worse. |

Once calls have been ended, the link's limit is 90% of what it delivered. It grows slowly, to find new room, and ends after 32 s.
