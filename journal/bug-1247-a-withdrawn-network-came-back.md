# Bug 1247: a network that `token bind` had withdrawn came back

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** While two ground cores were apart, one operator narrowed an `amf` token, and another made two tokens. Afterwards every node gave the token keys for the withdrawn network, and `status` said that all was well.

**Cause.** Only revocations and new tokens outlived the list that lost.

| option | verdict |
|---|---|
| A version for each token's networks, merged as new tokens are | The other side would learn of it only at the next `pull` and `apply`. |
| **A withdrawal is a revocation** | Chosen. Its hash joins `revoked`, which already travels by itself. No format changes. |

**Fix.** A list loses the network when it first gets that hash. So a later `bind` can give it back.

**Cost.** Of two bindings at once, a token keeps only those of its networks that both leave it. One that the winning list added stays, and one that the losing list added must be bound again. A node of 0.6.0 passes the hash on, and does not act on it.

**Test.** `TestAWithdrawnNetworkStaysWithdrawnWhicheverListWins`.
The finder's case was right three times of three, and so was its control.

## Bug 1361: two withdrawals had one hash

**Found by** a model that tried to break that fix. One operator withdrew a network and gave it back, and another, apart, withdrew it. Withdrawals were numbered, so both made the same hash, and the second passed for old news.

**Fix.** Half of the hash names the token and the network, and half is random. `TestOneOperatorsWithdrawalIsNotTakenForAnothers`.
The finder's case was right three times of three, and so was its control.

## A withdrawal of all networks

One operator bound a token to no network, and another, apart, added one. The first withdrew only those that its own list had, so the token went on working.

**Fix.** Binding to none is one withdrawal, of every network that any list gives the token. `TestAWithdrawalOfAllNetworksTakesOneThatAnotherOperatorAdded` printed "a token that had 999-70 has 999-71" without it.
