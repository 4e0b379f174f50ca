# Bug 318: a node that had missed a revision led, and cut a new plane off

**Found by** a model testing the operator's tools on several machines.

**How it showed.** A ground machine was off during `add-plane`. It came back with its disk and its old file, and was handed the leadership. It knew of no such plane, so a bar missed a phone there for 25 s, and every call dropped when the lease ended (2 of 2).

**Cause.** Only a node with an empty disk asked its shard for the file. Others could not, since nodes threw the authority's signature away, and an unsigned file from a stolen leader could undo its own revocation.

**Fix.** Nodes keep the latest signed revision, as `federation.signed`, and pass it on. Each follower swaps revision numbers with its leader at its start and then each second, and the later file goes whichever way it is needed.
A ground shard's leader does the same with every other shard until that has it, for a plane or a site that was away as a whole.

**Other ways.** Keeping a node that is behind from leading needs the revision in Raft's votes, and leaves it forwarding by an old file. It would also have done nothing for a revocation that a node has missed.

**Cost.** One small request a second from each follower. A stale node that wins an election at once leads for a second or two before a follower has told it. Gateways and phones still need the copy. A file of over 1.4 MB can be fetched from a leader, but not handed to one.

**Test.** `TestNodesThatMissARevisionLearnOfItFromTheirPeers`.
