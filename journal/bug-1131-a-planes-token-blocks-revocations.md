# Bug 1131: a token that only a plane had taken blocked every revocation

**Found by** a model that tried to break recent fixes from outside.

**How it showed.** One operator made a token while the ground was down, and another made two while only the ground was up. `token revoke` then exited 2, and neither `pull` nor `apply` helped.

**Cause.** Since the fix of bug 1030 a plane kept that token, so its list differed for good. Token commands compare every node's list, and `pull` can fetch only the ground's. With one token each, the plane had another list of the same revision, as in bug 991.

**Fix.** Only ground nodes merge lists. `pull` takes the next revision if a plane has another list of its own. Fetching a plane's list was rejected: a plane is not trusted, and could add an administrator.

**Cost.** A token that only planes have had stops working there, until its maker runs `pull` and `apply`. `pull` asks each plane for its status.

**Test.** `TestOnlyTheGroundKeepsATokenThatALaterListHasNeverSeen`, `TestPullTakesNoDamagedTokensAndEndsATieWithAPlane`.
