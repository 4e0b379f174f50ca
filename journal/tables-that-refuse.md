# A full table refuses, and forgets nothing

**Problem.** A home bills a count by how far it exceeds the greatest reading so far. That lets a count come late, twice and by any road, but only while the reading is kept.
Every table of readings had a size, and dropped its stalest row when it was full. Each of those was a wrong bill waiting for enough events:

| table | what filled it | result at 26866c5 |
|---|---|---|
| 8 gateway lives a session, and marks for 8 more | Restarts of a gateway node beside a cut-off plane | 1.8 MB of 5.6 billed twice; or a live node's uplink never billed |
| 64 balances a session | Setting the balance often | Billed twice with no fault. Beside a cut-off plane, 150 kB of saved counts lost each way. |
| 1,024 receipts | Sending to 1,100 phones | 900 bytes billed that never arrived |
| 4 GiB from a former owner | Two phones on board a cut-off plane | 1.2 GB of saved usage lost |

| option | verdict |
|---|---|
| Larger tables | The same faults, later. |
| Numbered deltas in place of running counts, which need no rows | Built as a trial. A gateway's death during an election lost 240 to 380 ms, against a promise of 100. |
| A suspense account for counts whose row has gone | It counted bytes twice. |
| Drop a row only when its count is refused for good; when full, refuse the new work | Chosen. |

## What closes each row

**A gateway's life** is now its process; it had begun a new one every hour. The home remembers every life, and closes one after 256 later ones of that node.
The plan said 64, but a crash loop gets there in a minute, and 140 restarts beside a cut-off plane are a test. Lives are drawn at random, so a new process can draw a closed one; its batch numbers give it away, and the life opens again.

**An account** closes a week after its balance was replaced. The plan was to close the oldest of 1,024. A reading on paper showed that this loses a count that a cut-off plane has saved, after 13 s of setting
the balance 80 times a second. Now the 65,537th balance of a session in a week is refused.

**Receipts** that do not fit are refused. The sender adds up the receipts that it has been shown, and the greater of the two sums is billed. Both are lower bounds. The sender must then never drop a flow's books,
or its sum would count that flow again, so it shelves them: a few words for each phone that it has sent to in the session.

**A former owner** is believed. The cap had protected nothing, since the same core could forge any amount while it was the owner. A warning names it instead.

**An ended session** was forgotten early when there were too many, so a few phones in an attach loop could evict everybody else's within a minute. Each is now kept for at least a day, and the subscriber
with 1,024 of them is the one that waits.

**Gaps in a phone's record numbers** are still joined when there are too many, at 16,384 in place of 256. Refusing the record would block a whole outbox behind one lying phone.

## Found on the way

- A subscriber that moved to another home sent its unacknowledged records there too, and both homes billed them. Its last counts went to a home that knew nothing of them. Records that were sent are now dropped, and counts go to the old home in a late report.
- A callee that had detached answered no CLOSE, so its caller was out of credit for 10 minutes with 113 kB of 150 left. The anchor now says that the address has no session. That only makes the phone ask its home,
  since an anchor replica may lag. A callee that is parked still takes the 10 minutes.
- 20 of 360 prepaid calls dropped as they moved. The credit had really run out, but the phone told its user only once it had arrived, so the call was silent for no stated reason. It now says so at once.

`spec/counts.pml` and `spec/receipts.pml` have these rules with tables of one or two rows.
