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
