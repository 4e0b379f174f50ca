# Restarting an edge within a call's 300 ms

This is how 0.7.0 did it. [An edge now resumes](resuming-an-edge.md) under the same associations.

A restart had been shown with four UEs. With 25,000 and 2,500 calls, a kill silenced the calls for 776 ms, and `baton restart` for 1,264. The shipped unit also waited a second.

| change, on top of the one before | longest silence after a kill, ms |
|---|---|
| Restore 256 UEs a turn, the most lately active first | 482, 527 |
| The same, mended: `Edge.Flush` repeats while there are events, so all had gone in one turn | 276, 334 |
| 3,072 at once and then 128 a turn; no table of versions, and no clearing of unused memory, as the slate opens | 175, and 254 after SIGUSR1 |

The slate's versions already say who was active last, so nothing is decoded to find the calls. Only its last write can have been cut short, so only that key can have two versions.
Until all UEs are back the edge is deaf on the mesh, takes no association, and sends no Error Indication. Otherwise it would deny UEs that it has. That takes about a second.

Of the 175 ms, 10 are the old process's exit, 25 the new one's start, 20 the slate, 40 the calls' state, and the rest their round trip to the core behind the frames that have gathered.

**A stop took 330 to 450 ms more,** to have its last counts saved. They are safe in shared memory if another process follows, but the edge cannot know that. So a restart has a signal of its own, as systemd's `RestartKillSignal` provides for.

Not built: handing the sockets and the association to a process that has started already. It would keep calls at gNBs that do not retain their UEs, but only for a planned restart, and pion's state cannot be handed over.
A gNB says that it retains only after a restart, so the federation file says it beforehand. `baton upgrade` waits until no other gNB has a call.

A gNB that does not retain has all its connections closed in one turn, about 25 ms for each 5,000.

## A stop that a start follows

With 2,500 calls and 1,000 pages a second, SIGTERM and a start at once silenced the calls for 598 ms. All books were closed together, so the calls waited behind about 8,000 UEs' counts.
A gateway's last acknowledgements then changed their counts again, and a replica saves a phone's counts only once in 200 ms.

Now the UEs that are not in calls go first, while calls are still carried. A UE whose books are closed reads no more packets, so its counts are saved once. The silence was 344 and 282 ms in two runs, beside 207 and 181 for a restart.
What is left is two commits at the core, since a replica has one batch of readings in flight at a time, and readings are logged in no hurry. `TestAnEdgeThatStopsHasItsCallsCountsSavedInOneRound`.

Not built: exiting once a replica has *heard* the last report. It would save about 80 ms, but a clean stop followed by that replica's death could then leave bytes unbilled.

## Bug 664: an upgrade left an edge stopped

`baton upgrade` stopped every edge for a supervisor to start again, also one that `baton up` had started. No test had upgraded an edge. `TestAnEdgeIsUpgradedUnderCallsOnlyIfTheirGNBRetainsThem` does.
