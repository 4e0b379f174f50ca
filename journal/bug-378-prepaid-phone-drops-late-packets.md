# Bug 378: a prepaid phone dropped packets on a radio that only reorders

**Found by** a model that tried to break the fixes, 15 minutes after [bug 362](bug-362-acknowledged-and-then-taken.md)'s first fix had landed. No release had it.

**How it showed.** The radio lost nothing. Real phones were in a call, and downloaded 8 Mbit/s of UDP and then TCP.

| radio | prepaid phone | UDP lost of 6,157 | voice frames lost of 385 | TCP, Mbit/s |
|---|---|---|---|---|
| Jitter of up to 20 ms | With that fix | 963 | 24 | 0.6 |
| One datagram in 20 is 40 ms late | With that fix | 297 | 2 | 1.4 |
| Each of the two, one run | Now | 0 | 0 | 23.4 |

**Cause.** The fix dropped every packet that a report had overtaken. A phone in a download reports every 32 kB, so that was nearly every late packet, on both legs alike. Its author had written down the cost and not measured it, and no test had a prepaid download on such a radio.

**Fix.** The drop is undone, since the old bug cost about 1 kB of credit. The phone takes the packet, and reports soon.

**Cost.** Part of bug 362 is open again.

**Test.** `TestAPrepaidPhoneLosesNothingOnARadioThatOnlyReorders`, which fails with the drop.
