# Restarting an edge within a call's 300 ms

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
That is why `baton upgrade` still asks for `--even-if-calls-drop`: an edge cannot know beforehand whether a gNB retains.

A gNB that does not retain has all its connections closed in one turn, about 25 ms for each 5,000.
