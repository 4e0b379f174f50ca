# Bug 174: planes were shown tokens that work on the ground

**Found by** two models, reviewing the guards, and reading the manual's caveats.

**How it showed.** With an administrator's token in `$BATON_TOKEN`, a command showed it to five nodes of planes. The least token that could scrape a plane's metrics read 51 subscribers and records at a ground node.

**Cause.** A token works at every node, and the least role could read everything.

**Fix.** A new role, `monitor`, has only a node's own routes, and the manual's Prometheus uses it. The CLI shows a plane a *pass* in place of any token.

| option for the CLI | verdict |
|---|---|
| Show planes `secrets/monitor.token` | Machines without `secrets/` run `restart` with one token, and existing federations have no such file. |
| A second hash in `tokens.yaml`, of a secret derived from the token | Existing tokens have none, and cannot be given one. |
| Ask a ground node for a pass | Planes must be reachable while the ground is not. |
| HMAC of the node's name, under the token's hash | Chosen. The plane has that hash already, so it learns nothing. |

**Cost.** Whoever has `tokens.yaml` can make a pass, and read a plane's status and metrics. Every node's machine has that file. A Prometheus that is still given a reader's token keeps working, and keeps the fault.

**Test.** `TestAPassWorksOnlyAtItsPlanesNode`, and `TestEveryRouteHasItsRoleItsAuditLineAndItsLimits` for the role.
