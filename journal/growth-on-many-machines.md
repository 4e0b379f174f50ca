# Three hundred cores, with two legs

## The first question

`growth` last ran with one leg, before the layout lived in the logs. One machine cannot even start it: 322 nodes of one replica each overran 18 processors, and the real thing has 966.
**Does a federation of 300 cores start, take a new ground core and answer `status`?** That needs the nodes and hardly any load: 60 small machines, with a hundredth of the subscribers and phones.
It comes first because a fault in setting up would waste the large cluster.

It did not start. With 17 nodes on each machine of 3 processors, all were 97 to 99% busy with no phone attached, and after 90 s some ground shards still had no leader. Idle traffic alone is about 240,000 datagrams a second
at this size, and each wakes two nodes and two tunnels.

## The second question

**What does one node of the whole cost?** Two slices tell, on 93 machines. All 280 planes beside 3 of the ground cores give a ground node its full load. All 20 ground cores beside 42 of the planes do that for a plane's node.

Both runs met my limit of 230 s before their verdicts, since provisioning took far longer than I had allowed. What they did show, with 6 million subscribers and 750,000 phones:

| slice | provisioning | machines, % busy under calls | the storm | the new ground core |
|---|---|---|---|---|
| 20 ground cores, 42 planes; three nodes to a machine | 161 s | Planes' 40 to 88, crowds' about 77 | 739,611 moves in 12 s, and one that nobody had asked for | In force after 20 s |
| 3 ground cores, 280 planes; 13 planes' nodes to a machine | 67 s | Planes' 80 to 98, ground's 55 to 97 | 513,168 moves in 14 s, and thousands before it | Not in force after 28 s |

The second slice was badly cut. A plane's phones share one anchor, so each anchor there had the calls of 47 planes, where the whole gives it 7.

**An import's work grows with the number of homes.** Each new IMSI is looked for twice and claimed once at every ground core, so that no two can create it. On one machine, 10 cores took 111,000 subscribers a second
and 20 took 40,000. The profile is flat: gob, the mesh, the log and the collector have a tenth or so each. Only claiming an IMSI at one shard would mend that, and it needs a directory.

## The third question

**Does the whole keep its promises and its calls?** That takes 470 machines: 70 crowds and 120 ground nodes with 4 processors each, and three planes' nodes on each of 280 with 3.
Most of them idle while subscribers are imported. So if 40 million would take over ten minutes, the run is begun again with only the 5 million that have phones.

It gave no verdict. 70 importers put in 100,000 subscribers a second for 40 s, and then 20,000. Begun again, the 5 million took 402 s, and my limit ended the run with two thirds of the phones attached.
That is [bug 860](bug-860-many-importers.md). The slice's 161 s had been a warning, and I had read it as a cost, not as a collapse.

## The fourth question

**Do fewer batches in flight end that collapse?** It needs only the 120 ground nodes and enough importers to fill their gates: 56 machines.
Sixteen importers did not bring it on, so that is asked again with all seventy, on 110 machines.
They do not, so the lab now imports from four hosts.

## The fifth question

The third is still open, and there is budget for one more try, on 470 machines of 3 processors. It has only the 5 million subscribers with phones, so that it is sure to reach a verdict.
272 of the machines then play the peak, to tell **whether this release's last changes have helped or harmed it.**

**It gave no verdict either.** Commit 1bb30e7 started in 14 s. The import slowed after a minute, and stood at 2,692,552 for the last six. Two of the 120 ground machines had stopped answering most of their peers, by the machines' own account.
They were at sites 4 and 6, so they may have held two replicas of one home, and a new subscriber needs every home. I had fetched only the first host's files, so that is not shown. It also weakens bug 860's evidence, since that cluster may have had sick machines too.

So **300 cores have never carried calls with two legs, and 40 million subscribers have never been provisioned.** What is known at that size:

- 960 nodes start and are ready in 6 to 14 s.
- Phones attach at 47,000 a second. 3.2 million had sessions when the limit came.
- `status` took 1.5 to 3.8 s with all nodes up, before it was made to ask the nodes side by side. On the last cluster it took 1.6 to 9.3 s. The goal is 2.

The rest of that cluster, which still had those two machines:

| run of 1bb30e7 | outcome |
|---|---|
| `tidewater-faults` | 6,354 calls dropped; gap p50 33 ms, p99.9 15.5 s. One phone was unserved for 5.9 s, which breaks `atomic_handover`. 44 GB were billed exactly. The worst silences were in two crowds that stalled for up to 3.5 s, and 351,356 of 451,269 were not explained. |
| `tidewater-peak` | Played to its end. 126 records were still in outboxes after 70 s, and the budget ended before the check. Not traced. |
| A quarter of `tidewater-faults`, with standard UEs | All 250,000 registered, in 60 s. After 38 s of dialling 3,787 calls were still not up, and the budget ended. Edges now refuse calls, which may be why. |

cf372a3 had [dropped 17](peak-with-recorders.md) on other machines. One run on each cannot tell a worse build from worse machines, and the question stays open.

**Done badly.** About 850 core-hours went to two clusters that never reached the storm.

- The planes' 280 machines idled while subscribers were imported. The lab should provision with the ground machines alone, or restore a backup, and take the planes' machines afterwards.
- Nothing tried the machines first. Ten seconds of echoes under load would have found the sick ones, which can be replaced.
- The script went on for six minutes after the import had stopped. It needed a limit on headway, and not only on time.
