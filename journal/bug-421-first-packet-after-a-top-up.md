# Bug 421: a first packet is lost after a top-up (not reproduced)

**The report.** For a second after a top-up, a phone that had tried a call lost its first packet. It came from real processes at cd0bc24, with no case kept.

**Tried,** in the simulation of today's code, and none lost a packet:

- The credit runs out in a call, is zero before the call, or is zero before the attach.
- The call is to the data network or to a phone on another plane, one way or both.
- The first packet is voice or data, and is sent 60 ms to 1.5 s after the top-up is confirmed. One trial sent it to the phone.

**Tried on real processes,** with `baton phone`, a gateway, 25 ms feeders and an echo at the far end. Six packets followed each top-up, and none was lost either way:

- At cd0bc24, 30 cases. The balance was zero or ran out in the call. The call was tried for 20 ms to 7 s, and ended 0 to 5 s before the top-up. The first packet, voice or data, came 80 ms to 1.5 s after it.
- At decaa5b, 14 of those.

So it does not show even where it was reported. Nothing was changed for it, and it may be there still. A capped plan is untried: the phone charges its pace before it finds that it cannot pay.
