# Bug 325: `status` gave the view of the core that was cut off

**Found by** a model that tested the clients and connectors.

**How it showed.** The first ground core lost its links to all others. `status` showed it at 3/3, and said that every other shard had lost its quorum or was cut off. The exit status was right.

**Cause.** The client asks the first ground node that is ready, and a core that is cut off whole is ready.

**Fix.** If that node hears under half of the shards, the client asks each ground core that it did not hear, and takes the view that hears most. The guards of `apply`, `drain` and `repair` get the same view.

| other way | why not |
|---|---|
| Merge the views, shard by shard | Every shard would answer, and the table would hide the cut. |
| Ask again whenever any shard is silent | One dead shard is the common case, and each command would wait twice for it. |

**Cost.** Up to 4 s more while most shards are silent. The console still shows the view of the node that serves it.

**Test.** `TestStatusIsNotTheViewOfACoreThatIsCutOff`.
