# Bug 362: a packet that was acknowledged first and taken afterwards could be spent twice

**Found by** the audit, run by a model: `prepaid/overspend` broke once in `uneven` and once in `desks`, of 24 schedules with seed 1 at 4eaf321. The phones got 1,104 and 937 bytes more than they had paid for.

**How it showed.** Each phone took a packet, and was switched off before its next report. Such a packet is never billed, which is allowed. Its credit must then be held, and was not.

**Cause.** A hold is the phone's last report, plus what each replica has sent that the report did not acknowledge. A report acknowledges the highest record heard, and with it all below. Two kinds of packet are taken after that:

- one that the radio has delayed, so that a later one and the report overtake it;
- one that the phone keeps until a replica says that it hears it. The report that asks for that word acknowledged the kept packet itself. [Bug 344](bug-344-unheard-from-the-moment-of-arrival.md)'s fix made this commoner.

The record has no reports, so which kind struck is inferred: `uneven` delays one datagram in 20, and the phone in `desks` had just moved. The simulation shows both at will.

**First fix.** A phone that keeps a packet acknowledges nothing, which ends the second kind. A prepaid phone that takes an overtaken packet reports within 80 ms, where it took up to 600.

**What that left.** A phone that is switched off in those 80 ms, or whose report is lost on both legs, can spend those late packets' credit again. `spec/overtaken.pml` shows it with `-DREORDER`. A reader found a further way, which nobody has played: the repeats of [bug 163](bug-163-honest-phone-slowed.md) are not counted as sent, so one can be taken after its first copy was acknowledged.

| other way | verdict |
|---|---|
| Drop a packet that a report has overtaken | Built, exact in the model, and undone: [bug 378](bug-378-prepaid-phone-drops-late-packets.md). |
| Acknowledge only up to the first young gap | Not built. A lossy stream always has one, so its acknowledgements would lag by the gap's age, and 256 kB in flight would cap it near 7 Mbit/s at first. It must still drop what comes later. |
| Have the report count its gaps, and hold a full packet for each | Built: see below. |

**A try that found nothing.** 320 random lives of a prepaid phone, with restarts, moves and sparse packets, never overspent. They ran after the fix, to look for a third way. Packets for a dead phone are held too, and can hide a short hold, so that proves little.

**Second fix.** A prepaid phone's report says how many counters below the highest its replay window would still take. The replica adds that many packets, of the largest size that it has sent, to its figure.
The early report was deleted with that, which a second reading showed to leave a new phone worse off than an old one until the upgrade is finalised. It is back, below level 4 only. The model now lets the radio reorder, and gave two rules that the first sketch lacked:

- A report that acknowledges nothing closes no gap. The phone may have heard the late packet, and be keeping it uncounted.
- An overtaken report closes none either, though it may still raise the acknowledgement.

The repeats of bug 163 are covered too, by reasoning alone: at most 31 follow their packet, so that is still a gap in a window of 64.

**A wrong first try.** The number went at the end of the report, where an older reader would not look. The codec's fuzz test refused that, since no message may decode without its last byte. It now shares a number with the acknowledgement, and is sent only from level 4.

**Cost.** Five bytes or so in a prepaid report with gaps. A dead phone's hold is larger by the records lost among its last 64, or 1,088 in a download: about 70 kB at 5% loss, for ten minutes.
Until an upgrade is finalised, and for phones of the last release, a hold has no gaps.
A phone of this release then lacks the early report too, which is worse than at cd0bc24: with the simulation forced to level 3, 96,100 bytes bought 97,000. So the manual has phones upgraded last.

**Tests.** `TestAPacketThatAReportHasAcknowledgedIsNotSpentTwice`, `TestAnOvertakenPacketIsNotSpentTwiceThoughItsReportIsLost`, `TestAWindowsGapsAreTheCountersThatItWouldStillTake`, and `spec/overtaken.pml` with its four mutants.
