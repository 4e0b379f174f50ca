# Bug 984: an agreement's plan could be deleted, or mistyped

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `plan delete` took away a partner's plan before its first roamer had come, and `apply` took a misspelt one. Nothing was said until a roamer was refused.

**Cause.** Agreements are in the federation file and plans at the homes, and neither change looked at the other.

**Fix.** A deletion is refused while an agreement with an AUSF names the plan. `apply` refuses a new or changed agreement whose plan does not exist.

**What is left.** A founding file precedes every plan, so it is not checked. Nor do the two checks exclude each other, if both commands run in the same second. `partner_failing` names the plan at the first roamer.

**Cost.** Adding a partner needs the homes to answer.

**Tests.** `TestAnAgreementsPlanCannotBeDeleted`, and a step of `TestAPartnersSubscribersRegisterMoveAndAreBilledToIt`.
