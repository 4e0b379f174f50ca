# Bug 299: an edit in place can still cut a running node off

**Found by** a model that read the fix of [191](bug-191-commands-that-stop-a-shard.md).

**How it showed.** The only gateway node was retired by hand. Running nodes rejected that, `baton restart` exited 0, no ping passed any more, and `status` said that all was well (2 of 2). With one replica, a move by hand cut the running plane off.

**Cause.** Only the moved node's own shard can tell that it still runs. Other shards, gateways and phones adopt the move at once and send to nowhere, which cuts off a core of one replica.
And only a running process judges an edit as one by hand. A node that restarts, `baton up` and `restart` take what running nodes reject, such as three moved ports.

**It is open,** and no fix has been tried. The second half needs the check of edits by hand in `CheckLayout`, while any node runs.

**Test.** None yet.
