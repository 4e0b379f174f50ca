# Memory of a plane's node

**Problem.** Tidewater's 138 nodes took 33 GiB. A plane's replica with 25,000 sessions had 69 MB of live heap, and was about 190 MB resident.

| what | size | change |
|---|---|---|
| The log's last entries | 17 to 20 MB | Now an eighth of a snapshot, from 1 to 16 MiB. They were spared a snapshot half their size. |
| Expanded keys, 768 bytes each | 12 MB | Only a phone with traffic keeps one. The others share 1,024. |
| Room for garbage, and pages mapped ahead | 43 MiB at least | 12 MiB at least. The kernel's clearing of new pages was 6% of a run's processor time. The collector's share of a plane's went from about 3% to 5%. |
| Pebble's memory tables | 4 MiB each | 2 MiB |
| The program's own pages | 41 MB | None. They are shared, but the lab sums resident memory, so it counts them 138 times: 5.5 GB. |

With 16 planes and 400,000 phones, three runs each in turn on Zen 3, the nodes took 11,173 to 11,373 MiB, against 14,201 to 14,299 at 8f60866. That is 0.79, and the target was 0.5.

**Not done.** A session is still held twice in each replica, about 350 bytes each time. The two loops change it independently, so sharing it would need a copy at each change, or a lock.
Only about 90 bytes of it never change. The memory of one more idle session was not measured again.
