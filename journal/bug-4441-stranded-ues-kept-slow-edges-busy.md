# 4441: stranded UEs kept two slow edges busy (open)

**Found by** the model that leads the work, in [the peak](the-peaks-verdict.md#the-broken-promises).

**How it showed.** In the slowest pod 14,750 UEs were stranded. For 25 s after the calls had ended, each edge used 1.2 to 1.7 processors in turns of 50 ms, and moved few of them. Six UEs were unserved for 17 to 25 s though their owner covered them.

**Likely cause.** A model developer of moves read the code. There is no profile, and nothing was replayed. A stranded UE gets dearer the later its edges are:

1. Its fetch fails at once while the target is 500 ms behind, since `Prepare` asks `TakesRequests`. [4360](bug-4360-idle-moves-began-only-to-fail.md) made only the line of idle moves wait. So each of 12 rounds costs a question, a note and a failure, and the UE then begins again.
2. Such a failure, or a wait of 5 s, ends `isLateToMove`. The source then pages four times, the last through every edge, which is 119 at the peak.
3. The target pages four times more, unless moves from that source are succeeding.
4. Later rounds of a fetch ask every edge. Pages and questions share the target's inbox with the moves, which keeps it behind.

The six UEs were probably stranded like the others, behind an edge that had fled to the core which covered them.

**Not tried.** A fetched UE could join the head of its line, and not fail. `isLateToMove` could hold for as long as the target is in reach. No test shows the bug yet.
