# Bug 421: a first packet is lost after a top-up (not reproduced)

**The report.** For a second after a top-up, a phone that had tried a call lost its first packet. It came from real processes at cd0bc24, with no case kept.

**Tried,** in the simulation of today's code, and none lost a packet:

- The credit runs out in a call, is zero before the call, or is zero before the attach.
- The call is to the data network or to a phone on another plane, one way or both.
- The first packet is voice or data, and is sent 60 ms to 1.5 s after the top-up is confirmed. One trial sent it to the phone.

Nothing was changed for it, so it may be there still. The next things to try are `baton phone` itself, and a capped plan: the phone charges its pace before it finds that it cannot pay.
Two timers last a second, `flow.HeldFor` and the phone's `inCallPatience`.
