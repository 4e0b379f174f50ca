# Bug 1485: a roamer cannot be rescued (open)

**Found by** a model that read the code. It had no number and no test.

**How it shows.** A roamer's move is announced, its edge dies, and it turns up at the target. It gets 5GMM #9, registers afresh, and may get another address. One of the federation's own UEs keeps its session.

**Cause.** A rescue needs a new NAS key, and so a 5G-AKA challenge. It asks the home for that, and only the partner has a roamer's keys.

| option | verdict |
|---|---|
| Go on under the old NAS key | Two edges could seal under one NAS COUNT. |
| After the home has vetted the copy, have a ground node ask the partner's AUSF by SUPI, with the steps of a registration | Right, and it needs no new message. `spec/contexts.pml` must first gain a challenge that the home does not order. Not built. |

**Test.** `TestARoamerIsRescued`, which is expected to fail. It marks a UE as a roamer at its edge, and has no partner.
