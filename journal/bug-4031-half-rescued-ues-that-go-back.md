# Bug 4031: all but 64 half-rescued UEs lost their sessions

**Found by** a model tester of load at the edges.

**How it showed.** A plane was cut off. 200 UEs tried another, whose edge began to rescue them while its core stalled. They went back, and their old edge gave them new 5G-TMSIs. When the cut ended, the rescuer had the sessions and did not know those names. All but 64 UEs registered afresh.

**Cause.** The rescuer knew such a UE only by trying a stranger's MAC under each UE's key, and so kept only a lane's latest 64.

| option | verdict |
|---|---|
| Try every such UE | 25,000 strangers against 25,000 UEs is 600 million MACs, of which one may match by chance. |
| The old edge tells the rescuer the names | It often learns only from the home that the UE has gone, and not where to. It may also die. |
| **Each name is a hash of K_AMF and the last name** | Chosen. The rescuer works out the next 32, and needs no message. |

**Cost.** 32 hashes and entries for each UE while it awaits its new key. An edge that once had the UE can work out its later names until its key changes. It could already tell the UE by its MAC. A UE that was renamed over 32 times, or by an edge of 0.8.0, is still found only among the latest 64.

**Test.** `TestAnyNumberOfHalfRescuedUEsMayGoBack`. Its first form passed without the fix, because its 100 UEs were spread over several lanes.

## Bug 4160: a forged message cost such a UE its session

**Found by** a model that read the fix of 3425. A message that verified gave the UE that name, and used up every earlier NAS COUNT. An edge that once had the UE could forge one, and the UE's own then verified no more.

Now a message only adds an alias. The name changes when the SIM has answered a challenge, or when the target of an announced move asks. That also removes the cause of 3425.

**Test.** `TestAForgedMessageChangesNothingOfAUEThatAwaitsItsNewKey`.

**Runs.** The outside case of 4031 was right three times in a row.
