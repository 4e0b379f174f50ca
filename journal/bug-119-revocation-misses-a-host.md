# Bug 119: a revoked token and a thief's keys stayed good

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** One host missed the copy of `tokens.yaml`, and the token deleted a subscriber there. A stolen node that was renewed kept its API key and its storage key.

**Cause.** Tokens were carried by hand, and a renewal replaced only the mesh's credentials.

**Fix.** The commands offer the signed list to every node, and `status` names one that missed it. A renewal replaces every key. The older release cannot read the files then. See [tokens-and-thefts.md](tokens-and-thefts.md) for the options. A node that was down was left for [bug 232](bug-232-stale-tokens-while-down.md).

**Test.** `TestARevokedTokenEndsAtAMachineThatMissedTheCopy`, `TestARenewedNodeSharesNoKeyWithItsThief`.
