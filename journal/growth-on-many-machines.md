# Three hundred cores, with two legs

## The first question

`growth` last ran with one leg, before the layout lived in the logs. One machine cannot even start it: 322 nodes of one replica each overran 18 processors, and the real thing has 966.
**Does a federation of 300 cores start, take a new ground core and answer `status`?** That needs the nodes and hardly any load: 60 small machines, with a hundredth of the subscribers and phones.
It comes first because a fault in setting up would waste the large cluster.

It did not start. With 17 nodes on each machine of 3 processors, all were 97 to 99% busy with no phone attached, and after 90 s some ground shards still had no leader. Idle traffic alone is about 240,000 datagrams a second
at this size, and each wakes two nodes and two tunnels.

## The second question

**What does one node of the whole cost?** Two slices tell, on 93 machines. All 280 planes beside 3 of the ground cores give a ground node its full load. All 20 ground cores beside 42 of the planes do that for a plane's node.
