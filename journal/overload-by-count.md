# Shedding by count

**Problem.** The [level](overload.md) followed the queue. Every stall makes one, and the level fell only while 15% of the time was spare, so after a queue of 45 ms new calls could be refused for 30 s.
`overload.yaml` dropped 14,086 of 16,000 calls. A quicker rule on the queue's growth did more harm than none on separate machines, since it fired on jitter. It was not built again.

**Choice.** Two layers. A packet is dropped by its own wait, low ranks first, which remembers nothing and is all that a stall causes. The level that senders obey moves only by count:
packets are counted by when they arrived, which the loop's own stalls do not change, against what it has carried in the time that it was busy.

Priority alone, with no level, was rejected on paper: dropping costs a fifth of carrying or more, so at five times its limit a node would do nothing else. Reordering signals ahead of packets was left out too.
No packet waits over 150 ms, and a ticket that overtook its old epoch's data would have that fenced.

`triage_test.go` has a hop that can carry 2,000 calls by one leg. Its uneven form runs at 0.3 to 1.5 times its speed, as a real host with one processor did. Calls kept, as the mean of 8 or 24 seeds:

| rule | of 1,500 | of 3,500 |
|---|---|---|
| Capacity forgets quickly behind a queue (8) | 1,388 | 1,485 |
| Established calls by the capacity of 2 s, cheap ranks by the last 60 ms (24) | 1,447 | 1,647 |
| The same, with a level that sheds calls falling by five ranks a second. Chosen in the end: see below. (24) | | 1,517 |
| Second legs come back twice as fast (24) | 1,380 | 1,514 |
| Established calls by the mean count, not the least (24) | 1,412 | 1,446 |
| And aim lower behind a long queue (24) | 1,428 | 1,533 |

The even hop keeps 1,875 when 5,000 calls come over 2 s, and 1,482 when they come at once. It sheds nothing for its own stalls of up to 150 ms at 85% of its limit.
At 90%, a sender's stall of 150 ms takes second legs away for 159 ms. Four windows in place of three cured that, and kept fewer calls in a sudden overload.

**Guessed wrong.** On separate machines the first version swung between 0 and 118 several times a second. Packets that were dropped unread counted as load under the present level, so it rose again in every window.
It also fell again before the last fall had shown. Both now go by the level that the senders knew.

| `overload.yaml`, `GOMAXPROCS=1` | calls dropped |
|---|---|
| One machine of 32 processors, 16,000 calls | Within its bound in four runs; 173 in the one whose count was kept |
| The same with 22,000 | 5,132 |
| With 28,000, where the phones ran 208 ms late too | 26,121 |
| 55 separate machines, 16,000 calls, two runs | 15,914 and 15,985, with 4,738 and 2,399 phones stranded |
| The same, with the slow fall | 15,998 and 14,265, with 353 and none stranded |

The slow fall keeps fewer calls in the model, which has no signalling. It was kept for the stranded phones, though two runs on other hosts and a later commit are weak evidence. The runs on one machine were made before it.

**Not solved.** Those hosts carried between 60,000 and 570,000 packets a second, with slow spells of 300 ms. The queue stayed at 100 to 150 ms, and one long spell drops every call whatever the level.
In the loaded simulation, a node that becomes five times too slow at once loses its calls as well.
