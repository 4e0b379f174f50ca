# Bug 4037: with SCTP in UDP, a takeover dropped calls in mid-handover

**Found by** a model tester of pairs on two machines.

**Cause.** The mirror overheard N2 only in IP. In UDP, what the dead member had taken was repeated only after a second.

**Fix.** N2 has the flooded MAC address in UDP too. The kernel drops such frames, so a packet socket reads them, beside the UDP socket that still sends. The keeper's name and the order of its sockets are such that either release can take over the other's.

A multicast MAC address would have reached the UDP socket by itself, but some routers refuse one in ARP.

**Cost.** N2 is flooded on the link in UDP too, and each turn makes one more system call. A member with no mirror that is upgraded in place keeps its old socket, and is overheard from its next yield on.

**Test.** `TestAMirrorOverhearsSCTPInUDP`.

**Runs.** Its outside case was right three times, with silences of 113 to 247 ms. It was wrong in three runs on four processors that a linter or eight busy loops shared: 1 to 16 calls of 16 dropped, with silences of up to 1 s. Its control, in IP, also failed there, in one run of three under this build and one of two under 0.8.0. A successor then took up to 140 ms to start. The silences of 1 s were not traced.
