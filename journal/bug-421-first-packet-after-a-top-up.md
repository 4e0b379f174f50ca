# Bug 421: a first packet is lost after a top-up

**The report.** For a second after a top-up, a phone that had tried a call lost its first packet. It came from real processes at cd0bc24, with no case kept.

**Tried,** in the simulation of today's code, and none lost a packet:

- The credit runs out in a call, is zero before the call, or is zero before the attach.
- The call is to the data network or to a phone on another plane, one way or both.
- The first packet is voice or data, and is sent 60 ms to 1.5 s after the top-up is confirmed. One trial sent it to the phone.

**Tried on real processes,** with `baton phone`, a gateway, 25 ms feeders and an echo at the far end. Six packets followed each top-up, and none was lost either way:

- At cd0bc24, 30 cases. The balance was zero or ran out in the call. The call was tried for 20 ms to 7 s, and ended 0 to 5 s before the top-up. The first packet, voice or data, came 80 ms to 1.5 s after it.
- At decaa5b, 14 of those.

**The cause that was found** needs a capped plan, which none of those had. The phone charged each packet to the plan's rate, and only then found that it could not pay for it.
So packets that were never sent left a debt, and the first one after the top-up was dropped for it. At 8 kbit/s, one SIP INVITE of 1,200 bytes leaves a second.

**The fix.** A packet that is not paid for gives its share of the rate back. It costs a copy of 32 bytes for each packet. `TestPacketsThatHadNoCreditUseUpNoRate` fails without it.
This fits the report. Since its case was not kept, nothing proves that it is the same fault.
