# Bug 1051: a registration hung when its home's leader died

**Found by** the audit's `edge_cores`, seed 11, and traced by a model from the record.

**How it showed.** A UE that registered 0.2 s before its home's leader was killed got 5GMM #22 after 12 s, and waited 16 s in all.

**Cause.** A home gives an edge K_AMF before the attach is in its log. The next leader knew nothing of it, so the edge's phone began again. The edge dropped the new challenge, since the UE had keys.

**Fix.** The UE is challenged again under those keys, and then gets the new ones by a second Security Mode Command. A roamer, or a UE that has yet to take the first keys, is released at once and registers again.

| option | verdict |
|---|---|
| Release every such UE | A phone then waits for T3511, 10 s. The test UE does not, so the audit would have passed for nothing. |
| Give the keys only after the commit | Every registration would wait for the log before its Security Mode Command. |

**Cost.** None without the fault.

**Test.** `TestARegistrationOutlivesTheLeaderThatGaveItsKeys`.
