# Bug 299: an edit in place can still cut a running node off

**Found by** a model that read the fix of [191](bug-191-commands-that-stop-a-shard.md).

**How it showed.** The only gateway node was retired by hand. Running nodes rejected that, `baton restart` exited 0, no ping passed any more, and `status` said that all was well (2 of 2). With one replica, a move by hand cut the running plane off.

**Cause.** Only the moved node's own shard can tell that it still runs. Other shards, gateways and phones adopt the move at once and send to nowhere, which cuts off a core of one replica.
And only a running process judges an edit as one by hand. A node that restarts, `baton up` and `restart` take what running nodes reject, such as three moved ports.

**Fix.** Every process now asks a moved node's old address for its beacons, which takes no credentials and works from a phone, and refuses the edit while it answers. Its own shard goes by what it hears, as before, since it also knows of a successor.
A node that starts judges an edit against its disk's file as a running one would. `baton up`, `restart` and `replace` refuse such an edit while any node runs without it.
With every node stopped `baton up` takes it, since `apply` cannot run then. It tells its nodes so with `--take-edit`, which a supervisor's nodes need from the operator.

**Other ways.** Listening for the old address fails for an idle phone, which hears nothing. Demanding a raised `incarnation` for every move by hand would break the manual's steps, and still trust the operator's word that the node is down.

**Cost.** A move by hand is adopted up to 2 s later everywhere, if the old address is silent and does not refuse. A gateway or a phone that starts has no earlier file to judge by, and nor has a node with an empty disk.
A node that restarts between two moves by hand in one shard counts only the second.

**Test.** `TestNoStartAdoptsAnEditThatRunningNodesRefuse`, `TestOtherShardsFollowAMoveByHandOnlyOnceTheNodeIsDown`. `TestAnEditInPlaceTakesNoRunningNodeFromItsShard` expected two nodes to refuse a move, and now all five.
