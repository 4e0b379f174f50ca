# Every process pulls the federation file

**The problem.** Nodes passed a signed revision to one another, but gateways, edges and phones read only their own machine's copy. Adding a pool takes two revisions, and each had to be copied to every gateway before the next.
An edit by hand was a second way to change the layout, with its own rules and probes (bugs 299 and 340). Revisions were numbered by claims in the memory of API servers ([bug 380](bug-380-two-files-of-one-revision-across-a-partition.md)).
Every ground leader pushed the whole file at a shard that lacked it: by arithmetic, 240 copies and 55 MB at ten times Tidewater. And none of it was simulated, since it ran on the real clock.

**What was built.** Four kinds of signed document: the file, its public part, the tokens and the revocations. One shard's log numbers the file's revisions. Every shard logs all four.
Each process polls a peer with a list of what it has, and both ends fetch what they lack.

| question | chosen | not chosen, and why |
|---|---|---|
| How documents go between shards | A poll each second | The homes' feeds. They need a quorum at both ends, so a revocation would wait for the very shard that is in trouble, and gateways have no feed. |
| Whether every shard logs them | Yes | Only the first ground shard. It must log whatever it learns by gossip anyway, so the same code everywhere is free. An emptied replica then has all that its shard had, and a follower has a revision within one log entry of its leader. |
| A revocation with no quorum | A document with no revision; a process goes by the union | Taking the next revision, which is how two files came to share one. Choosing between two such files by digest can undo a pool that a home has already allocated from. |
| How revocations stay few | Each document lists all that its writer knows, and one that another includes is dropped | One for each revocation: the poll would grow for ever. |
| Large files | Deflate, in one mesh message | Parts. The mesh carries 4 MiB, and a file has at most 2. |
| How a phone trusts a revision | The authority's key in its file | Its session's seal. A stolen plane could then give it a revision so high that no later one is taken. |
| How a phone fetches | Requests padded to the size of their answers | A cookie. Padding needs no state and no extra round trip, and costs uplink once for each revision. |
| A machine's own `federation.yaml` | A command that runs there brings it up to date | Nodes writing it. The shipped units have `/etc/baton` read-only, and should. |

**Kept.** A later revision in a process's own directory is still taken. No peer speaks to a node that a move has left behind, and only that file can tell a phone of a restored federation.
Nodes still read `tokens.yaml`, which is the way back in when the administrator's token is lost. Claims and pushes remain for level 3, and can go with it.

**Wrong turns.**

- The first byte of the new messages was 0x44, which edges already use for handovers. Every handover between edges then failed, and only the test with real gNBs saw it. Those bytes are declared in five packages, and nothing checks that they differ.
- The public part first gave gateways the address of an unresolved name, 255.255.255.255. A phone that routes everything then refused to start, since its routes would swallow that.
- A replica that restarts waits for all its siblings, unless one was voted out. So two of three nodes can answer their APIs and still commit nothing. `apply` used to go ahead then, and now needs `--without-majority`.

**Measured,** once, on 10 processors of a busy machine. With 300 cores of one node each, `baton apply` of a new lease took 8.8 s. It still offers the file to every node's API, and reads it back from each.

**Not done.** There is no Promela model of the gossip; `TestPublishingSeeds` plays it under the simulation's faults. Lists of tokens are logged but not numbered by a log, so of two made at once in two directories, one loses its new token.
