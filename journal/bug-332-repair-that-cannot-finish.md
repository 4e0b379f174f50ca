# Bug 332: `repair` was refused beside a retirement, and waited for revoked nodes

**Found by** a model testing the operator's tools on several machines.

**How it showed.** Beside a silent plane with `retire: true`, `repair` advised a flag that it does not have. After a stolen site's nodes were revoked, it waited ten minutes for nodes that cannot start, and `status` then called their new site lost.

**Cause.** `repair` took on the retirement as `apply` does, which [bug 128](bug-128-no-revocation-while-retiring.md) had ended for `revoke` only. It awaited every node that it had placed.

**Fix.** It leaves a retirement to `apply`. It moves a revoked node, does not wait for it, and names the `renew` that starts it. `status` does not call a site lost that has only such nodes.

**Other ways.** `repair` could renew them itself, but then a command that says nothing of credentials would lift a revocation.

**Cost.** A repair that exits 0 may leave a retirement to `apply`, and revoked nodes to `credentials renew`. Until then those nodes' shards have fewer replicas. No message or format changed, and nothing was measured.

**Test.** `TestARepairWaitsForNoRetirementAndNoRevokedNode`, and for `status`, `TestASilentSiteIsLostUnlessARepairHasPutOnlyRevokedNodesThere`.
