# Which replica forwards

**Problem.** A call survives 300 ms of silence, and an election that is steady on a busy machine takes 600 ms or more.

Both options ran `lost-leader`, in which the target's leader is killed while calls are moving, with three seeds.

| option | commit | gap p50, ms | longest silence, ms | frames lost | node CPU, s |
|---|---|---|---|---|---|
| Only the leader, with a 15 ms heartbeat and an 80 ms election timeout | 3c51a7d | 152, 144, 159 | 201, 199, 220 | 19,100–19,600 | 18–25 |
| **Any replica, under a forwarding lease** | | 2.4, 2.3, 2.5 | 181, 182, 180 | 5,000–5,300 | 17–19 |

Fast elections did better than expected: no call dropped. But a lost leader then silences every call and not a third of them, one thread carries the whole
shard, and any pause of 80 ms starts an election. Pauses that long were common on loaded machines. The leader-only build was not run on one.
