# The sounder member serves (4034, 4035, 4046, 4130)

**Found by** model testers of pairs, and by the main job beside a thief. Only 50 ms of silence moved an edge to its mirror. So an active member with no carrier, 70% loss or 70% of its time stolen kept its role beside a sound mirror, and every call dropped. A mirror whose interface had been deleted and made again took over, and served nobody. A model reader added 4130: a mirror that had stalled waited 100 ms longer, even for a member that never had.

## The design

From level 7 each member's status has its health: why it cannot serve, the gaps in its witnesses' answers, its stolen time, and its recent stalls. `spec/sounder.pml` is the model. None of it bears on safety, since `takeover.pml` allows any claim, yield or release.

| trouble | how it is known | what follows |
|---|---|---|
| No carrier, or no interface | The interface's flags, every 10 ms | The active member stops its loop and yields. A mirror says so, and waits 1 s before it takes over. A process whose interface is replaced opens its addresses again. |
| Heavy loss | No witness has answered four questions in a row for 45 ms | The mirror takes the other for silent, once most witnesses have answered it sixteen in a row. This needs no new message. |
| Lighter loss | Four gaps in 64 rounds, against none | A yield after 1 s |
| Stolen time | 20%, and twice the other's plus 12 | A yield after 1 s. Each member's next wait is eight times as long. |
| Both stall | The mirror three times in 3 s, and the active member once | The mirror waits 150 ms |

Loss is counted in gaps, since a witness that stalls makes none.

## What was tried

**A lossy member went on alone.** Its mirror looks late within 30 ms, long before any loss is plain, and a lone lossy member never brings its mirror up to date. So it claims only once it has seen its own link whole. Of 1,000 simulated runs at 70% loss, it still kept the edge in:

| rule | runs |
|---|--:|
| It holds back for 100 ms, until one witness has given a run of answers | 11, and over 30 once the mirror's proof took 30 ms |
| For 250 ms | 4 |
| Until most of the pairing's witnesses have | 0 |

The mirror's proof took 15 ms at first. A cut of 24 ms at both members then ended the pairing, since the active member needs 20 ms for a run.

**A slow mirror.** [An earlier entry](slow-machines.md#an-edges-active-member) held that a swap would not help, since every packet waits for the mirror. It does help, because a mirror has little work. With each edge's first member robbed of 70%:

| `standard-storm` | calls dropped | stranded | gap's p50 and p99.9, ms | frames lost | storm, s |
|---|--:|--:|--:|--:|--:|
| 0.8.0, full size, three runs | All | Over 10,000 | | | |
| The swap, full size, three runs | 0 | 0, 0, 256 | p99.9 of 100 to 108; 52 unrobbed | 190 to 757 | Under 10, 13.3, 15.7 |
| The swap, 3,000 UEs on four processors | 0 | 0 | 57, 140 | 162 | |
| And no pairing in a storm, likewise | 0 | 0 | 30, 88 | 0 | |

The wait still slowed the idle moves. To leave such a mirror unpaired at all times gave up its protection for as long as it was slow, and the lab never began, since it waits for a mirror. So one that loses 45% is left unpaired only during a storm, when the moving UEs have copies at their targets.

The two were then played in turn at full size, on a host that stole time of its own. No promise broke, and every bill was exact.

| seed | build | stolen, s | calls dropped | stranded | gap's p99.9, ms | storm, s |
|---|---|--:|--:|--:|--:|--:|
| 27111 | The swap | 1,561 | 2,603 | 22,888 | | |
| | And no pairing | 682 | 16 | 391 | | |
| 27112 | The swap | 73 | 0 | 8,949 | 98 | 21 |
| | And no pairing | 33 | 0 | 0 | 72 | 7.3 |
| 27113 | The swap | 40 | 0 | 0 | 99 | 10.9 |
| | And no pairing | 48 | 0 | 0 | 62 | 7.4 |

So two runs of three were clean. In the third the host was robbing every process, the sound members too.

With both members robbed of 30%, 3,000 UEs dropped no call. Four processors could not judge more: at 9,000 UEs every call dropped with no thief at all, and at 5,000 the lab reported itself as the limit. There the swap dropped 519 calls of 525 and stranded nobody, and 0.8.0 dropped all and stranded 4,137.

## Cost

- A swap is a takeover, so calls hear it. Two members that begin to stall together are each taken over once, where neither was before.
- An active member whose own link loses much, and whose mirror dies, waits up to 250 ms, where it waited 30.
- A storm beside a very slow mirror is unprotected.
- Each member on a link wakes 100 times a second more, and a status has up to 14 more bytes. The per-packet path is unchanged.

## Runs

The outside cases of 4034 and 4035 were right three times of three, with silences of 21 to 180 ms. Earlier tries gave no verdict, since the host withheld too much time: 31% in the one that was read.

## What is left

- **4137.** A member that goes deaf within a round trip of its claim may have won it, and so keeps the edge until it hears again. It could cede the pairing for good, and the mirror could then go on from what it has released. But a mirror's death would then cost the records of a member that one alone would have kept. And the member that goes deaf a moment later, when it is alone, is beyond that fix. It was not built.
- **4138.** Loss is measured towards the core. A card that only the gNBs use, and that keeps its carrier, needs a third party on that link to tell which member loses.
- 2576 and 947 were not worked on.
