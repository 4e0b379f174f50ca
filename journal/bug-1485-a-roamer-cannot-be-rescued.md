# Bug 1485: a roamer cannot be rescued

**Found by** a model that read the code. It had no number and no test.

**How it shows.** A roamer's move is announced, its edge dies, and it turns up at the target. It gets 5GMM #9, registers afresh, and may get another address. One of the federation's own UEs keeps its session.

**Cause.** A rescue needs a new NAS key, and so a 5G-AKA challenge. It asks the home for that, and only the partner has a roamer's keys.

| option | verdict |
|---|---|
| Go on under the old NAS key | Two edges could seal under one NAS COUNT. |
| Have the ground node answer the home's challenge in the SIM's place | It would prove nothing about who has spoken, and the UE would get no key. |
| **After the home has vetted the copy, have a ground node ask the partner's AUSF by SUPI, with the steps of a registration** | Chosen. It needs no new message, and nothing new of the partner. |

**A wrong guess** was that `spec/contexts.pml` needed a challenge which the home does not order. Its rescue never was ordered: the step asks only that the SIM has answered, and the home decides later, when it gives the epoch.

While the partner is away the roamer is released, and keeps its session. It could not register either.

**Tests.** `TestARoamerIsRescued`, and two beside it. The roaming desk and the partner are one stand-in there.
