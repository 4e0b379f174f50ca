# Bug 985: the audit log did not list a bar that an import had made

**Found by** a model that tested the operator's tools from outside.

**How it showed.** The recovery guide has the operator repeat bars from the audit log. One that was made by a PUT or an import was listed only as `updated`.

**Cause.** The detail of a put had only IMSIs, to keep keys out.

**Fix.** It has `standings`: each bar, and each balance that may have replaced another. A new subscriber's first balance is left out, since the import that has its keys must be repeated anyway.

**Cost.** About 70 bytes for each such subscriber.

**Test.** `TestTheAuditLogHasTheBarAndBalanceThatAPutSets`.
