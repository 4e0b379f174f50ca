# Bug 4017: the restart after a full /dev/shm lost usage

**Found by** a model tester of edges, who did what `baton status` asks for. Bills were short, and the gNBs were sent ABORT.

**Cause.** A restart leaves the last counts and the associations to the next process. The edge asked only whether it had opened its shared memory, and not whether its records had outgrown that.

**Fix.** One test, `outlivesProcess`, now decides both. Such an edge saves its counts, and shuts its associations down in order. It costs nothing otherwise.

**Test.** `TestAnEdgeThatHasOutgrownItsSharedMemorySavesItsCountsAsItRestarts`.

**Runs.** Its outside case was right in all four runs.
