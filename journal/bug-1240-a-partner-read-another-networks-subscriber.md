# Bug 1240: a partner's token read another network's subscriber

**Found by** a model that tested the operator's tools from outside. It came with the fix of bug 889.

**How it showed.** The partner is 334-20, and a subscriber of the federation's own has the number 33420123456. `GET /v1/subscribers?prefix=33420123456&whole=true` with the partner's token showed it.

**Cause.** The guard judges the digits in the request as an IMSI. The ordinary search judges each result again, and the new one did not.

**Fix.** The check is now in `lookUp`, through which the routes that show one subscriber go. A new caller cannot forget it.

**Test.** `TestAPartnerFindsNoOtherNetworksSubscriberByItsNumber`.
On real processes, each of the finder's cases was right three times of three, and so was its control.
