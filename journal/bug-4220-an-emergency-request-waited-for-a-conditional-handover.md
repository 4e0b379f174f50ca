# An emergency request waited for a conditional handover (4220)

**Found by** a model reader of the limits, which had it as one.

**Cause.** From Handover Command on, the target has the UE's NAS key, so it is the one to answer. A conditional UE may stay for 20 s.

**Fix.** If the UE has not left 500 ms after such a request, the source takes it back, as for a bar. It answers the request once the target has let the key go, or the UE's uplink has proved where it is.

**Other ways.** The target cannot answer through the source, since the session needs resources at both gNBs, and the command already describes the target's.

**Cost.** NGAP cannot call a command back. A gNB that goes on with it sends the UE to a target that has no context, and that UE must connect again: the test allows 3 s, and its session stays. A takeover within the 500 ms loses the recall, and the request then waits as before.

**Test.** `TestAnEmergencyRequestDoesNotWaitForAConditionalHandover`.

## What is left (4228)

If the source's core dies between the command and the UE's leaving, the call is silent until it leaves. A source may seek no new epoch for a UE that it has lent, since the target holds the session's one spare grant. A recall would not save that call: the UE would still leave, for a target with no context. To serve it at the source through the target's core needs a second spare, and a model. That was not tried. `TestKnownACallIsSilentIfItsSourceCoreDiesAfterItsCommand` is expected to fail.
