# A lab that can give a verdict

**The problem.** The last run of the peak on separate machines dropped 6,354 calls, and nobody could say whose fault that was. Hosts that played phones had stalled for up to 3.5 s.
The report's "explained" came from Baton's own recorders, so it was no evidence. And the lab's one layout with standard UEs could not pass: a gNB and its edge were on different machines,
2,500 calls are 125,000 datagrams a second on N3, and that network passed about 55,000.

The rule below was fixed before any run on separate machines.

## Pods

| option | why not, or why |
|---|---|
| Bundle N3 between the lab's machines | No real gNB does, and it would hide the edge's cost for each packet. |
| One machine for a plane's UEs and its edge | After the move, N3 goes to the next plane's machine. |
| One machine for a crowd, with an edge of its own at its source and at its target | It allows `to: next`, but gives a plane six edges and needs 120 machines. |
| **A third of two partner planes' UEs, and an edge at each** | Chosen: 60 machines, three edges for a plane, and planes that swap footprints. |

The lab finds the pods from the moves: cores that share a crowd are one set. So `to: next` still works, but makes one set of all the planes.

**A wrong guess.** The first plan was to deal a footprint's UEs to pods as they are dealt to crowds, by turns. But a coverage plan names only the next core, and an edge sends an idle UE
to the one of that core's edges that is its cell's number modulo their count. Two idle UEs in three would have gone to the wrong pod, and been fetched from there when they woke.
So each pod has cells of its own, numbered to fit. A carrier with several edges at one core must number its cells likewise, which the federation file should let it say instead.

Shares are rounded over a whole footprint. Rounded in each of three parts, a plane had 2,499 calls, and the peak would have missed its own bound of 100,000.

## The monitor

It is a process of its own, with every thread at a real-time priority above the packet loops'. One thread in the runner would not do: Go moves a goroutine that has run for 10 ms
through an ordinary thread, so a full machine would make the timer late, and the product's own load would pass for a stall. There is a timer on each processor, since a hypervisor can stop one alone.

A link that stalls may be its peer's fault, so a host's network has stalled only when none of four peers answers.

## The rule

The plan said that a drop is void if the silence ended within 300 ms of the stall. That also voids a call that had been silent for a second before the stall began.
The rule that was built is stricter: at most 300 ms of the silence lie outside stalls. "The hosts of both legs" became a majority of a shard, which is the same for three replicas.

A run with no drop is never void, even if a stall of 120 ms spoils its p99.9. That may cost a run, but a rule that forgave quantiles would need to subtract.

A trial refuses a host only for a stall of over 300 ms. Real hosts stall for 100 to 300 ms again and again, and a run of 252 would never start. These thresholds are reasoned, and were not measured on separate machines.

## Tried on one machine

`standard-pilot` ran with fewer UEs across network namespaces on a bridge, on eight processors that other work shared. Edges then had one member. A stall was 700 ms of SIGSTOP to all of one namespace's processes, in mid-storm.

| UEs | hosts | stalled | busy before | calls dropped | verdict |
|---|---|---|---|---|---|
| 1,800 | 3 pods, 6 of nodes | None | | 0 of 180; the gap's p99.9 was 40 ms | Pass |
| 1,800 | Likewise | One host of nodes | 82% | 0 | Pass |
| 1,800 | Likewise | One pod | 88% | 60 | Fail, since the host was too busy to be excused |
| 600 | 3 pods, 3 of nodes | One pod | 63% | 20 | Void |
| 1,800 | 3 pods, 6 of nodes, beside four audits | None | | 180 | Fail. The monitors saw no stall, though the recorders "explained" 19,142 of 19,365 silences. |

The last row is the case that the monitor is for: a full machine is not a stalled one.

With pairs, 1,200 UEs and `bench/host.py` on nine namespaces, the first host was stopped for 700 ms in its trial. It was left out, a spare took its pod, and the run dropped no call of 120.

`conditional: 3s` was played with 2,000 UEs. All 210 calls dropped, with gaps of up to 4.6 s, which is bug 1826. One bar of 20 took 5.4 s, which fits an edge that tells no UE of its bar during a handover (2265).

## The questions for separate machines

These were written before any such run with pairs. One machine of 32 processors carries two planes, but its hosts do not stall one by one, and its packets cross no network.

| run | question | machines |
|---|---|---|
| `standard-pilot` | Does one pair of planes keep its calls when its nodes are a real network apart, and does a pod with two pairs fit 8 processors? It can fail the peak, and cannot pass it. | 3 pods and a spare, of 8 processors; 15 for nodes, of 3 |
| `standard-peak` | Do 100,000 calls and a million standard UEs change core at once, through three faults, with no drop and a p99.9 within 50 ms? | 60 pods and 4 spares; 191 for nodes, and any spare that is not needed |

The peak is played only if the pilot drops no call, or only void ones. Its answer is the first three runs of one build that are not void, with seeds 65, 66 and so on.

| verdict | rule |
|---|---|
| Pass | Every promise and every bound of the scenario held. |
| Void | Calls dropped, the monitors' stalls account for every drop by [the rule](#the-rule), and only bounds on voice failed. |
| Fail | Anything else that has a report. A missed p99.9 with no drop is a fail. So is a run that ends before its report, unless a host was lost or the trial refused it. |

Hosts are left out only by their trial, before the federation starts. The trial takes 20 s.
Every run is listed here, and nothing is subtracted.

### After the edges' fixes

This was written before pilot 4. One machine now shows [nobody busy, and no tail](where-the-time-goes.md). It cannot show what a host does to the others when its time is stolen, nor what a real network costs.

| run | question |
|---|---|
| `standard-pilot` | Does it still drop no call, and which step of the gap grows on separate machines? |
| `standard-peak` | Do edges that fall behind now catch up within the window, with every promise kept? In each phase, are the last machines those whose time was stolen, those that a fault struck, or those that waited for others? |

**The layout stays.** In peak 2 all pods had the same load, and lost from 1 to 44% of their time. So the theft is not the load's own, and these would not have helped:

| option | why not |
|---|---|
| Five pods for a pair of planes | It lightens each edge, which is the thing under test, and leaves too few processors for the nodes. |
| Only machines of 8, so that the best 60 of 137 take the pods | Each other one would run two or three nodes. A node sends about 40,000 packets a second, and the one machine that sent 100,000 collapsed (pilot 1). |
| Nodes on 2 processors, and 38 spare pods | With the network's tunnel a node keeps 1.4 busy. And spares help only if the trial foretells theft, which it did not. |
| A trial that sleeps and wakes as a run does | Perhaps a processor that never halts is seldom robbed, which would explain that. It is not tested. The rule for a void run uses the trial's figures, so the trial stays. |

### After work began to leave slow machines

This was written before pilot 5. Leadership and calls now leave a node whose time is stolen (3003, 3004), idle moves have a window, and their secrets go in batches. One machine can show each of those with a thief of its own. It cannot show whether a node sees its real theft, nor what happens when a third of the machines are robbed at once.

| run | question |
|---|---|
| `standard-pilot` | Does it still drop no call, and do its idle moves now end within the window? |
| `standard-peak`, once, in the layout of peak 4 | Does every promise hold at the peak? No run has judged that since the edges' fixes. Is the idle moves' tail of 97 s gone, and do pods that keep their own time now keep their calls? |

### At level 7

This was written before pilot 6. One machine can rob whole processes, and shows where one edge collapses. It cannot play a million UEs, nor a third of all machines being robbed at once, one processor at a time. The peak is played to its report whatever the pilot drops, since no run has judged its promises after the first, which broke four.

| run | question | machines |
|---|---|---|
| `standard-pilot`, before the work on late edges | Do the scripts and level 7 run on separate machines at all, and what does the pilot cost there? | 3 pods and a spare, of 8 processors; 15 for nodes, of 3 |
| Two pods of the pilot, with the lab's threads placed in four ways, in turn | Pilot 6's edges were queued for as long as they ran, on hosts that were a third idle, as were the sound pods' that dropped calls in peak 3. Do the lab's four real-time threads on each pod cause that? One machine has neither those, nor the network's tunnel. | 2 of 8 processors, and 6 of 4 |
| `standard-pilot`, after it | Has that work broken anything that only separate machines show? | The same |
| `standard-peak`, once, in the layout of peak 4 | Does every promise hold? Is the idle moves' tail gone (3260)? Why do pods that keep their own time drop calls? | 64 of 8 processors, 71 of 4, and 120 of 3 |

**A collapsed run must end with a report.** The first host had examined the run's 100,000 longest silences. Those are the dearest, and all come from the few worst pods, so they also hid the sound pods' drops. Each host now has an equal share, which makes 24,000 at the peak. A pod sends at most 5,000, where it could send 100,000, or 35 MB. That can only make a void run rarer. Ranking a silence's suspects by one number gave the same report, byte for byte, and took a collapsed storm's whole check from 30 processor-seconds to 22. The report is saved before the other hosts have read it.

## The runs

| run | commit | seed | verdict | calls dropped | gap p50; p99.9, ms | what happened |
|---|---|---|---|---|---|---|
| Pilot 1 | 8473d806 | 65 | Fail | 4,893 of 5,000 | 6,603; 19,956 | The lab's fault: all 15 nodes ran on one machine. 5,652 UEs were stranded, one waited 5.2 s in a handover, and the bills were exact. |
| Pilot 2 | 0f02a7de | 65 | Fail | 0 of 5,000 | 43; 132 | Only the bound of 50 ms was missed. Every promise held, and no UE was stranded. The longest silence was 182 ms. |
| Pilot 3 | 01a34b28 | 65 | Fail | 0 of 5,000 | 47; 141 | The same, with lanes and the new handover. The pods had 6 to 8% of their time stolen, and the lab sent 18 ms late at its p99.9. |
| Peak 1 | 01a34b28 | 65 | None | | | It was not played. Of 255 machines, 23 had 23 to 62% of their time stolen in the trial, and 8 of those were for pods. None stalled. |
| Peak 2 | 01a34b28, with `--keep-sick` | 65 | Fail | 32,500 of 100,000 | 66; 22,479 | 284,691 UEs were stranded. It broke `single_owner` for 22 UEs, `stale_rejected` in 191 cases, `atomic_handover` in 16, and 1,573 bills. No address was doubled, and every bar took under 2 s. |
| Pilot 4 | f67fcc4f | 65 | Fail | 0 of 5,000 | 30; 126 | Every promise held, and no UE was stranded. Beside the gap's bound it missed the storm's, with 10.65 s. See [its table](where-the-time-goes.md#the-pilot). |
| Peak 3 | f67fcc4f | 65 | Fail | About a third | 123; 58,000 for the slowest 0.1% | It has no report: the script's limit of 530 s ended it as it checked the history. So no promise was judged, and these figures are the timesheets'. 92,722 idle UEs never moved, and 2.3 MB of 53 GB were not billed when the lab gave up. |
| Peak 4 | f6874468 | 65 | Fail | At least 41,000 | 180; 39,700 | It has no report either, so no promise was judged: the check was ended after 300 s. 724,000 of 999,000 UEs moved within the window, and all but 7 in the end. The bills' total was 39 kB short of 52.5 GB. |
| Pilot 5 | 138d9071 | 65 | Fail | 128 of 5,000 | 40; 254 | Every promise held, and the bills were exact. 713 UEs were stranded, for up to 6.1 s, and the storm took 10.7 s. One pod lost 33 to 42% of its time. So the peak was not played. |
| Pilot 6 | 03e802e8, without PGO | 65 | Fail | 0 of 5,000 | 34; 93 | Only the bound of 50 ms was missed. The pods lost 2 to 7% of their time. Edges took 159 processor-seconds. |
| Pilot 7 | 33cc7095, without PGO | 66 | Fail | 425 of 5,000 | 26; 81 | Every promise held, and the bills were exact. All drops, and 87 stranded UEs, were in a pod that lost 22%, while it paged. Its phones stalled too. Edges took 139 s, on other machines. |
| Peak 5 | 4c5bdd7b | 65 | Fail | 5,840 of 100,000 | 34; 13,255 | The bills were exact. One pod broke `single_owner` once, `stale_rejected` 18 times and `atomic_handover` 6. See [its own entry](the-peaks-verdict.md). |

[Two pods](the-peaks-verdict.md#why-a-pods-edges-are-queued) were also played eight times, with their threads placed in different ways.

**Pilot 1.** Under full load every machine of 3 processors had 10 to 14% of its time stolen, and none stalled. The trial's bound of 10% refused all 15, and the script went on without them.
So the spare pod ran every node, at 84% of its processors and 100,000 packets a second. Its nodes stalled for 400 to 560 ms before any fault, and shed 762,000 packets.
The trial now counts only what is stolen beyond the median, and the script does not go on with too few hosts. That changes which machines play, and no verdict's rule.

**Pilot 2.** The pods fit, at 48 to 58% of their processors. Each sent 47,000 to 54,000 packets a second, where 31,000 had been reckoned; that is the sum of its interfaces, so a tunnel may count twice. The trial measures only 31,000 to 51,000, so a pod counts as full, and its stalls void nothing.
The monitors saw one stall of over 100 ms. The recorders saw shorter ones: 48 at a plane's node that had 10% of its time stolen, and 49 at the edges of the pod that had 9% stolen, against 3 and 14 in the other pods.
The lab's own sending was 16 ms late at its p99.9, against 4 on one quiet machine. So part of the tail is the hosts', and the rule forgives none of it.

**Peak 1.** A tenth of the machines failed their trial, and three were spare. Theft also comes and goes: in pilot 2, four hosts that had passed then had 20 to 32% stolen. So no number of trials gives 252 sound ones.
From now on the best large machines take the pods. A sick large one runs a node, for which it still has room, and only as many are left out as are spare. The run goes on with the other sick ones, and names them. That can only make it harder to pass.

**Peak 2.** Four million subscribers were imported in 33 s, and a million UEs attached in 30. The report examines only the 100,000 longest silences, which were all over 500 ms. They follow the time that was stolen from their own pod during the run:

| stolen from the pod | pods | with none of those silences | silences before the storm | in it |
|---|---|---|---|---|
| Under 10% | 36 | 26 | 14 | 5,212 |
| 10 to 20% | 11 | 4 | 13,114 | 13,596 |
| 20 to 46% | 13 | 0 | 24,293 | 43,771 |

- **The trial did not foretell that.** Eleven of the 13 worst pods had lost 7% or less in it. Each pod sent about 70,000 packets a second, against 50,000 in the pilots, so part of the theft may be the load's own. That was not tested.
- **It is no void run.** The monitors' 295 stalls account for 793 of 157,558 silences that dropped a call. A host that loses a third of its time in short pieces never stalls for 100 ms.
- **The product makes it worse.** Such an edge falls behind by seconds, and does not catch up within the window. At its end 112,000 UEs lost their cover in a tenth of a second, before they had been moved. A third of all moves were still due then.
- **Quiet pods failed too.** Three of them have 4,500 of their 5,212 silences. One is of planes 25 and 26, three of whose nodes had 40 to 59% stolen. Two are of planes 31 and 32, and had 8 and 10% stolen themselves. Their calls were still not handed over when the window closed, which is not traced.
- **The examples of `single_owner` are all from one quiet pod.** There `edge-plane-26-1` stalled 27 times in 1.5 s at 28.7 s, just then. The lab read at most 68 ms late in that pod, and one example is 233 ms late. It is not traced.
- **The examples of wrong bills are from five pods,** of which four had 18 to 38% stolen.
- **The longest outage, of 101 s, overstates.** A far end stops repeating its packet 8 s after the run, so a UE that has missed the last one waits until the record ends.

None of this was replayed on one machine. One whose own host stole as much collapsed in the same way, at the dialling: see [the lab's own share](the-labs-own-share.md).
The next peak needs machines whose time is not stolen, or an edge that needs half of today's.

**Peak 3.** Hosts lost 15 to 19% of their time on average, and 25 failed the trial. The import took 117 s and the attaches 43. [Its table](where-the-time-goes.md#the-peak) shows that the last machines were nearly all robbed ones.
Of 104,878 handovers of calls, 32,817 had a silence of over 300 ms:

| stolen from the pod | pods | handovers | with such a silence |
|---|---|---|---|
| Under 5% | 13 | 22,726 | 1,313 |
| 5 to 10% | 13 | 22,720 | 4,780 |
| 10 to 20% | 16 | 27,973 | 5,009 |
| Over 20% | 18 | 31,459 | 21,715 |

The quiet pods' troubles are of four kinds. Each was found by what coincides in the timesheets and the flight records, and none has been replayed.

| what | seen with | likely cause |
|---|---|---|
| Every pod had 1,340 or more of its 12,500 idle moves late | All 3,600 unmoved UEs that were examined, from nine quiet pods, are of two home shards. Their leaders' hosts lost 52 and 17%. Both stayed busy for 36 s after the window. | Each move needs a secret that its home's leader logs within the window, and a slow leader does not hand over. |
| 92,722 of those never moved | The homes were idle again after about a minute. | An edge forgets a window 15 s after it has closed, and the lab stops probing at 38 s. On one machine, with a home paused for 35 s and probes that went on, all 300 UEs moved. |
| 4,151 silences in three pods that lost only 6 to 8% | Their edges were in overlong turns for half of the storm. Each ran on one processor and was queued for 1.5, though the host was a quarter idle. | Not found. |
| 170 to 310 silences in each of eight pods, of up to 13 s | A shard that anchors their calls had one replica that lost about half its time. Its sound replicas then dropped 3,000 to 219,000 packets for want of a place. | The first guess, that the anchor refused them, was wrong: it only obeys the planes. They took the slow way for a thin link, ended 124 to 917 calls at a replica, and refused arrivals for 16 s or more. |

**The script had put the sick machines evenly among all nodes,** and so one that had lost 33% in its trial led the largest home's first shard. Every pod needs every home, so they now go to the planes.
The ground's machines of 3 processors were up to 94% used, of which the network's tunnel took about 1.3 processors.

**Peak 4.** The ground's nodes had machines of 4 processors or more, and the sick ones went to planes. Hosts lost 19% of their time under calls, and the run was no better.
Of 104,878 handovers of calls, 43,362 had a silence of over 300 ms. A call between two UEs counts twice in that, so about 41,000 calls dropped at their handovers. Drops at other times are not counted, since only the report has those.

| stolen from the pod | pods | handovers | with such a silence |
|---|---|---|---|
| Under 5% | 9 | 15,736 | 1,358 |
| 5 to 10% | 8 | 13,988 | 2,169 |
| 10 to 20% | 20 | 34,944 | 10,009 |
| Over 20% | 23 | 40,210 | 29,826 |

Idle UEs are no longer forgotten, but a tenth took over 97 s. Which homes held those up, and what silenced the quiet pods, was not traced in this run.

**Why it has no report.** The first host had every summary, and so had only to merge them. That explains the 100,000 longest silences, each against all that was recorded on its way, and it did so on one processor.
With this run's 2.6 million events, a made-up silence of 1 s takes 0.6 ms, and one of 10 s takes 7 ms. So a collapse can take ten minutes, which fits, though the host itself was not profiled. It now uses every processor. No peak has been played with that.

**What the three peaks say.** Each lost 30% or more of its calls, on different machines, many of them robbed. So they cannot show whether the fixes between them helped. Even pods that lost under 5% dropped 6 to 9% in the last two, since every pod needs other machines. The question whether the peak passes on machines of its own is open.

**Pilot 5.** The two edges of the robbed pod had 259 of the edges' 262 stalls in the storm, all in the middle of a turn, and up to nine in 427 ms. The lab's phones there sent up to 155 ms late. The monitors saw two stalls, which account for no drop, so the run is not void.
No edge left its direct link, no leader moved, and no call was thinned or ended. One node measured a theft of 10 to 20%, and one gateway left it once. So the run shows no false alarm of [slow machines](slow-machines.md), and does not test that work.
Edges and nodes took 155 and 154 processor-seconds, against 150 and 145 in pilot 4 on other machines. Pods of earlier pilots lost at most about a tenth, so this one cannot say whether the code has become worse.
