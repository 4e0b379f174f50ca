# Waiting for a peer that is late

**Problem.** In the loaded simulation a stall or an overload raised a second's datagrams by up to 1.27 times, and the mesh's own by 1.55. A late peer looked silent, so its routes were probed, detours were guessed, and each probe was answered twice.
That work fell on the node that was behind. An anchor with 1.3 times its work lost all of its calls, though shedding second legs should have been enough.

**Choice.** Measure by how much a peer's answers were overdue when nothing was lost, and add that to its verdicts and probes. One figure covers a stall or a queue at either end, or between them.
It replaced the count of false alarms and the node's strain. The worst of 27 cells is now 1.08, and that anchor keeps every call.

| detail | why |
|---|---|
| 20 ms is taken off for a busy peer | After a cut the reports come by the alternate, and 105 ms of data was lost where 100 is allowed. |
| A busy peer gets at most 100 ms | Three stalls of 40 ms had added 300 ms to every verdict. A gateway's death then silenced calls for 335 to 357 ms. |
| A quiet peer gets eight times the figure | With four times, starved nodes sent more than idle ones. |
