# Bug 176: a partner got keys in Baton's own network name

**Found by** a model reviewing the guards.

**How it showed.** An `amf` token asked Nudm for a vector under the federation's own serving network name, and got the KAUSF with which to pose as Baton to that phone.

**Cause.** Nothing checked that the asker may use the name (TS 33.501 clause 6.1.2).

**Fix.** That name is refused with `SERVING_NETWORK_NOT_AUTHORIZED`, unless the token has the new role `local-amf`. Refusing it to all was rejected: an operator's own AMF has that name, and would have needed an administrator's token.

**Cost.** An AMF of the operator's own network needs a new token. One partner can still ask in another's name.

**Test.** `TestOnlyALocalAMFGetsKeysInTheHomesOwnName`.
