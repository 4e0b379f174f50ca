# Bug 358: a phone that ended without its interface paid for what that never took

**Found by** a model testing the clients and connectors.

**How it showed.** In a download at 50 Mbit/s, `baton0` was set down and the phone then stopped, as in a shutdown. Each of four phones paid for 10 to 31 kB too much, and exited 0.
With the interface deleted, the phone exited without saving its counts or detaching, and the bill was wrong in either direction.

**Cause.** A phone counts a packet before it is written, and learnt only from a refused write that its interface was down. So one turn's packets were always paid for and waiting, which
[bug 229](bug-229-phone-billed-while-down.md) had taken as a cost. And an error in reading the interface ended the loop for good, although counts are saved through the socket. A gateway's did too.

**Fix.**

- Before each turn the phone asks the kernel whether its interface takes packets, and takes none if not.
- The interface can still go down within a turn. A phone that stops with such packets waiting brings it up, writes them, and sets it down again.
- The loop notes that its interface has failed, and can go on. So a phone saves its counts and detaches, and a gateway hands its phones over and saves its own, before either exits with the error.

| other way | why not |
|---|---|
| Write each packet before it is counted | It is exact. But TCP segments could not be joined, so the phone's kernel would acknowledge every second one, and that uplink is billed. It was not built or measured. |
| Take back the counts of packets that were refused | Counts merge by maximum, and the turn's reports have been sealed by then, with the number of the last record, which replicas bill too. |
| Report nothing more after a refusal | The bill would then lack what was delivered since the last report. |

**Cost.** One `poll` in each of a phone's turns. A gateway whose interface is deleted takes as long to exit as after SIGTERM.

**What was left.** An interface that is deleted within a turn cannot be brought up. In a TCP download that filled two processors, 3 runs of 6 billed 47 to 637 kB too much.

## The phone counts after the write

[Bug 229](bug-229-phone-billed-while-down.md) had rejected this, since receipts, credit and reports all move when a packet is taken. They can wait, if nothing else happens meanwhile.
So only a run of data from one sender waits to be written, and only while it fits the credit. Any other record, any report, a voice frame and the end of the turn have the run written and counted first (`phone/unwritten.go`).
TCP segments are still joined, since a download is such a run.

Taking the counts back was thought through again, with the turn's reports discarded before they leave the socket. It needs counts, spend and the mark that credit has run out to go backwards, and nothing else in the phone does. It was not built.

This deletes the packets that waited for an interface, and the bringing up of one that is down. A packet that has been in hand for 400 ms is now dropped unbilled, as at a gateway.

**Cost.** One report for a run, where there was one for each eighth of the window. A download from several phones at once is joined less.

**Tests.** `TestAPhonePaysOnlyForWhatWasWrittenAndNeverPastItsCredit`, and with real processes `TestAPhoneWhoseInterfaceIsDeletedInAFloodPaysOnlyForWhatThatTook`, `TestAPhoneThatEndsWithoutItsInterfacePaysOnlyForWhatThatTook` and `TestAGatewayWhoseInterfaceIsDeletedSavesItsCountsBeforeItFails`.
