# Bug 860: many imports at once slow each other tenfold

**Seen** while [setting up 300 cores](growth-on-many-machines.md). Each of the lab's 70 hosts with phones imported its share into 20 ground cores of two shards. Nothing was lost or doubled: the homes ended with exactly the 5,000,240 that were sent.

| ground nodes' machines | importers | build | subscribers a second, one run each |
|---|---|---|---|
| 120 | 70 | f81835b | 100,000 for 40 s, and then 20,000 |
| The same | 70 | f81835b | 12,400 |
| 40, of which three were over 85% busy | 11 | f81835b | 37,000 |
| 40 others | 16 | f81835b | 265,000 |
| The same | 16 | One batch at a node | 170,000 |
| The same | 2 | One batch at a node | 106,000 |
| 40 others | 70 | Each of the two | Under 70,000: neither had put in 8 million after 115 s |

**The first guess** was that the homes drop claims that are still needed. 120 nodes work on four batches each, which is 600,000 claims at a shard that keeps 524,288.
[This patch](paths/imports-in-all.patch) bounds the batches of all nodes together. It was slower where nothing was wrong (its build also had no profile), and did not mend the case of 70 importers. It was not taken.

**Two suspects are left,** both from reading, and neither tried.

- A client probes its node five times a second for each request that waits, and abandons the request if one probe takes 500 ms. Seventy importers have 2,800 waiting.
- Once a home has not answered for 500 ms, a token may have only its share of requests waiting for that home. The share is divided by the number of ground cores. The rest fail with most of their work done.

Every batch waits three times for the slowest of 40 shards, so one slow machine sets off both.

**Open.** The lab now imports from four hosts, which fills the gates and leaves nothing waiting. That avoids the fault in setting up, and does not mend it. It has no test, since it has been seen only on many machines.
The next step is to count the abandoned and refused batches by cause.
