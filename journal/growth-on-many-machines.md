# Three hundred cores, with two legs

## The first question

`growth` last ran with one leg, before the layout lived in the logs. One machine cannot even start it: 322 nodes of one replica each overran 18 processors, and the real thing has 966.
**Does a federation of 300 cores start, take a new ground core and answer `status`?** That needs the nodes and hardly any load: 60 small machines, with a hundredth of the subscribers and phones.
It comes first because a fault in setting up would waste the large cluster.
