# Importing 4 million subscribers without disturbing a storm

The goal was 4 million rows in under a minute. The figures are from a 32-core machine with other work on it, so small differences mean nothing.

## Speed

The bulk routes were given a binary twin from the start. JSON was not measured: the worry was the garbage that decoding it would make
inside a process that also carries voice.

| change | all on 2 cores | CPU of a home's leader |
|---|---|---|
| First version | 44 s | 18 s |
| `PutSubscribers` and `GetSubscribers` code themselves, where gob had written each key a byte at a time; rows grow by doubling | 31 s | 10.6 s |
| A paged subscriber table, below | 29 s | 9.3 s |

Reading the file is about 7 s of that. It is not overlapped with writing, because nothing may be written until every row has been checked.

## The storm

An import during back-to-back storms of 25,000 phones showed what the timing alone had hidden. The silences lined up with the import, and not with
an export or a backup. The suspect was `append` on the slice of subscribers and on the snapshot's buffer: a copy of 200 MB cannot be
preempted, so a garbage collection that needs to stop the world waits for it with the packet loop already stopped.

| | gap p99.9 | longest silence | frames lost | `stale_rejected` |
|---|---|---|---|---|
| One slice | 122 ms | 145 ms | 25,578 | 141 violations |
| Pages of 4,096 rows, and a snapshot buffer sized beforehand | 21 ms | 51 ms | 0 | none |

The two changes were made together, so their shares are not known. After them, no collection on a ground node stopped the world for over 10 ms.
A snapshot still encodes every subscriber in one go on the control loop.

In a later run: an import, an export, a backup, a search and a plan change, run one after another against a lab federation in back-to-back storms of 25,000
phones, dropped no call and broke no promise. The voice gap had a median of 7.3 ms and a p99.9 of 27.7 ms, and the longest silence was 61 ms.
1,991 of 15 million frames were lost; a change of plan costs a live call a frame or two.
