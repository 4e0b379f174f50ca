# Bug 278: a partner's try for Baton's own keys left no trace

**Found by** a model that followed a reviewer's lead.

**How it showed.** An `amf` token that asked for keys in the federation's own serving network name got 403. The audit log, which is to have every request by too low a role, had nothing, and `api_refused_token` did not count it.

**Cause.** The guard judges a role by the route. This one depends on the body, and was judged behind the guard.

**Fix.** The 3GPP services ask the guard, which counts and logs a refusal. The test that walks the routes went by the OpenAPI description and a list, and so missed the console's. It now goes by the guard's own table, and tries each route's rate limit too.

**Cost.** One line in `amf.jsonl` for each such request.

**Test.** `TestOnlyALocalAMFGetsKeysInTheHomesOwnName`, `TestEveryRouteHasItsRoleItsAuditLineAndItsLimits`.
