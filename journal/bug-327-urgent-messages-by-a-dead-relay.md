# Bug 327: messages that went by a dead relay cost a shard its leader

**Found by** a model that mended bills. Its changes reshuffled `TestAnAnchorNodesDeathDropsNoCallWhileThinLinksShedSecondLegs`, which then failed. Without them it failed on 7 seeds of 40.

**How it showed.** An anchor replica dies while its siblings' links are full. Three seconds later 32 of 60 calls drop.

**Cause.** The queue between the survivors grew, and the follower took its direct link for silent. It turned for 150 ms to its alternate, which went through the dead replica and had last been probed 2 s before.
Two answers to heartbeats were lost there, and the rest waited behind them for a timeout of 600 ms. The leader heard nothing for over 700 ms and stepped down. With round trips of 900 ms, the election outlasted the forwarding leases.

**Tried.** Giving up a detour whose relay is known to be lost changed nothing. Followers seldom probe each other, and this one did not know yet.

**Fix.** When a peer's primary leaves a detour that has not answered, the urgent segments in flight are sent again at once.

**Cost.** Up to a window of urgent messages is sent twice at such a change.

**Test.** That test, whose seed fails without it. Of 40 seeds, 3 still lose 1 to 16 calls. Those were not traced. The two links that are left carry up to 105% of what they can, and nothing sheds first legs for a link: see bug 221.
