# Bug 362: a packet that was acknowledged first and taken afterwards could be spent twice

**Found by** the audit, run by a model: `prepaid/overspend` broke once in `uneven` and once in `desks`, of 24 schedules with seed 1 at 4eaf321. The phones got 1,104 and 937 bytes more than they had paid for.

**How it showed.** Each phone took a packet, and was switched off before its next report. Such a packet is never billed, which is allowed. Its credit must then be held, and was not.

**Cause.** A hold is the phone's last report, plus what each replica has sent that the report did not acknowledge. A report acknowledges the highest record heard, and with it all below. Two kinds of packet are taken after that:

- one that the radio has delayed, so that a later one and the report overtake it;
- one that the phone keeps until a replica says that it hears it. The report that asks for that word acknowledged the kept packet itself. [Bug 344](bug-344-unheard-from-the-moment-of-arrival.md)'s fix made this commoner.

The record has no reports, so which kind struck is inferred: `uneven` delays one datagram in 20, and the phone in `desks` had just moved. The simulation shows both at will.

**Fix.** A phone that keeps a packet acknowledges nothing. A prepaid phone drops a packet that one of its reports has overtaken. `spec/overtaken.pml` breaks without either rule.

| also considered | why not |
|---|---|
| Take the late packet, and report at once | That report can be lost with the phone. |
| Acknowledge only up to the first gap | A lost record never comes, so a gap needs a timer, and its bytes would be held meanwhile. |

**A try that found nothing.** 320 random lives of a prepaid phone, with restarts, moves and sparse packets, never overspent. They ran after the fix, to look for a third way. Packets for a dead phone are held too, and can hide a short hold, so that proves little.

**Cost.** On a radio that reorders, a prepaid phone loses the late packets that a report overtakes. It is not billed for them, and voice has its other leg. Eight bytes for each of a phone's three replay guards. No message changed.

**Test.** `TestAPacketThatAReportHasAcknowledgedIsNotSpentTwice`. Both of its cases failed before the fix, under each of three seeds.
