# Bug 4166: a roamer lost its session with its edge unless a move was announced

**Found by** a model that compared the limits with the promises. The seal of [2720](bug-2720-a-keeper-could-take-a-session.md) had caused it, and it was written down as a limit.

**Cause.** A keeper's copy opens with the answer to the home's challenge, and only a roamer's partner can challenge its SIM. The copy did not even say which IMSI to challenge.

**Fix.** The copy names the partner, and has the IMSI concealed under the home key, which a ground node reveals. When the partner has confirmed the SIM, that node answers the home's challenge in its place, as it does in a registration.

| other way | why not |
|---|---|
| The home tells the rescuer the IMSI | Any edge that has seen the UE's first message would learn it. |
| The rescuer asks the UE for its SUCI | One more exchange on the radio, whose answer may be ciphered. |

**Cost.** One X25519 for each roamer at each edge, and one more round trip to the ground in its rescue. A keeper learns the roamer's network. A roamer that turns up unannounced while its edge lives still registers afresh.

**Test.** `TestARoamerIsRescuedFromItsKeepersCopy`.
