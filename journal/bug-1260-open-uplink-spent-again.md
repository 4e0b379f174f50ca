# Bug 1260: a UE that registered afresh spent its open uplink again

**Found by** the simulation: seed 280 of `TestTextingUESeeds` billed 9,200 bytes on a balance of 8,000. Later commits dealt the seeds anew, and 1,500 of those passed. Playing that one seed at each earlier commit found it at 10aba592.

| time, s | what happened |
|---|---|
| 4.80 to 4.90 | A prepaid UE sends 3,000 bytes to another, whose edge has yet to confirm them. |
| 4.93 | It registers afresh. Its edge detaches the old session, with a spend of 540. |
| 5.03 | The new session is allowed 3,320 bytes, and sends 2,000. |
| 5.12 | The old session's last reading reaches the home, which lowers the allowance to zero. |
| 5.48 | The receiver takes all five packets. |

**Cause.** Replicas save their last readings after a surrender, and those go home in a slower stream. Only they said what uplink was open. A native phone states that in its next attach, and an attach that displaces a session waits for its counts. A standard UE's new registration does neither.
It needs no fault: a script bought over 30,000 bytes with 20,000, in ten seeds of ten.

| option | verdict |
|---|---|
| The edge states the last spend, as a phone does | The UE may register at another edge. |
| Every prepaid attach waits for a reckoning | A second for each registration, and much longer beside a core that is cut off |
| The shard keeps the open bytes of the last reading, and reports them with the surrender | Built first, and changed nothing in the script: that reading is logged after the surrender. |
| **The replica that is asked to surrender adds its own figures** | Chosen. The phone reports to it just before it asks. |

The figures are ordinary counts, so the home's rules and `spec/figures.pml` stand. They only come sooner.

**Cost.** A new command, `serving.OpenSurrender`, from level 5. A session with nothing open does not use it.

**Test.** `TestAUEThatRegistersAfreshDoesNotSpendItsOpenUplinkAgain`.
