# Bug 711: the lab reports a broken bar during a standard UE's emergency call

**Seen** in one run of `scenarios/emergency.yaml` with `access: nr`. All 40 emergency calls were clear, but `revocation` was violated for all 10 UEs that were barred during theirs.

**Probable cause,** not confirmed. An edge does not deregister a UE during an emergency call, so the UE hears nothing of its bar, and the checker waits for that.
Whether its ordinary traffic stops in time has to be read from the record before the checker is changed.
