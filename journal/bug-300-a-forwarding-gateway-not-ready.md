# Bug 300: a gateway that could forward was not ready

**Found by** a model that read the fix of [281](bug-281-gateway-cannot-forward.md), which caused it.

**How it showed.** Every node of a gateway was "not ready", and carried nothing, with any of these: an `unreachable` route at the start of its prefix; a way out in a table that only a later pool's rule leads to; a marked table over an `unreachable default`.

**Cause.** The fix asked the kernel about one address from one source, and gave the whole table up on a refusal.

**Fix.** The address avoids `unreachable` and `throw` routes. A rule for a part of the pools is trusted, as one for a mark is. A refusal by a route that covers the table's counts as "no way by this rule", and not as a machine that does not forward.

**Cost.** With `ip_forward` at 0, an `unreachable default` and such a rule all at once, a gateway stays ready. So does one that has a way out for only some of the pools.

**Test.** `TestAGatewayThatCannotForwardIsNotReady` has the three.
