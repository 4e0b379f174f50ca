# Bugs 4162 to 4164: one captured edge could harm UEs of the whole federation

**Found by** a model that compared the known issues with the journal. [2720](bug-2720-a-keeper-could-take-a-session.md) was marked as fixed, and had left the first two. A model that read level 6 had noted the third.

| bug | what an edge that had never served the UE could do |
|---|---|
| 4162 | Read and forge its NAS. Every keeper's copy had K_NASint and K_NASenc in the clear. |
| 4163 | Take its session, once another edge had asked about it. It had the asker put a challenge, and was sent the SIM's answer. That could be the holder's challenge to itself, its own as a keeper, or by the code that of a new registration. |
| 4164 | Plant or spoil a copy, by sending one of a later epoch or in another edge's name. |

Reading for 4164 showed more ways to spoil a session. A keeper could say that it had rescued the UE, and the holder let it go. Any edge could say that a stranger was barred, hand back a UE that was due elsewhere, claim a stranger for ever, or have a session's messages steered to the wrong lane.

`spec/keepers.pml` was written first.

## The keys (4162)

A keeper used them to know the UE's first message, and to read its answer.

| option | verdict |
|---|---|
| Give a keeper only K_NASint | It could still forge. |
| Take the answer in the clear | A UE that follows TS 24.501 4.4.5 does not cipher it. One that ciphers all but its first message would lose its session. |
| The home gives the keys for a first message that they verify | Every edge that is asked has seen that message. |
| The home keeps the copies | A log entry for every checkpoint. |
| **The keys are sealed for the home, which verifies the first message and reads a ciphered answer** | Chosen. It keeps no state. |

A copy then shows no key, so a keeper passes it on with no challenge of its own. A rescue at a third edge has one challenge, where it had two.

## The answer (4163)

| option | verdict |
|---|---|
| The asker gets every challenge from the home, and shows the holder a ticket | The answer never travels. But each ordinary fetch would need the sealed keys, and two more crossings. |
| The home sends the challenge to the asker itself | The thief can have it send one for its own SIM, so the asker learns nothing more. |
| **The home marks the RAND with the asker and the challenger, and locks no key under that answer** | Chosen. 2720 had tried a mark with no names in it, which closed only the keeper's way. |

## Planting and spoiling (4164)

| way | now |
|---|---|
| A copy of a later epoch | Each sender has its own place, and loses its own oldest when the table is full. A rescue tries each copy at the home. The first fix waited for ever on one that no home answered for, so senders now take turns. |
| A copy in another's name, or changed on its way | The seal covers the holder and all the rest. Only one of the name's keepers may pass it on. |
| "I have rescued it" | The move's number is inside the seal, and the keeper has its hash. |
| "It is barred" | The holder seals the refusal under the UE's key, and the UE judges it. |
| "Take it back" | Believed only of an edge that the UE was sent to or due at. Otherwise the home is asked. |
| "I have it", for ever | After 4 s all edges are asked, and a rescue goes ahead. |
| The wrong lane | A lane that serves a session comes before one that only knows it. |

**What is left.** A keeper can withhold its copy or give an old one, which costs the session or some packets if the holder is lost too. An edge that is asked can have two false challenges put on each connection. Any edge can displace a handover's request in the round trip before its target has a grant. None of those gives it a key or a session.

**Cost.** Level 7 has three new messages with the home, a new form of copy and of its record, and one more field in a log entry. Each copy costs its sender a second seal and a SHA-256. A rescue of a UE that ciphers its answer takes one more round trip to the home. A relayed RAND has 80 random bits. A UE that comes back by a third edge before its first edge has heard that it left has that handover refused once. Until the upgrade is finalised nothing is protected but by the last three rows, and keys that were seen before stay valid.

**Tests.** `TestACapturedKeeperLearnsNoKeyAndHarmsNoSession` runs a thief with an edge's credentials, which keeps all that it is sent. Six of its eleven attacks must succeed at level 6, so the test shows the bugs as well as the fix. `TestAUEIsRescuedFromAKeepersCopyHoweverItAnswers` has an answer with a MAC, a ciphered one, and a plain one as OpenAirInterface's UE gives.

**A wrong guess.** The thief's first attack on the holder failed at level 6 too. The honest edge's challenge had come first. The test now gives the thief the shorter path.

**Runs.** With real processes at level 6, an edge of 0.8.0 and a new one fetched and rescued each other's UEs, 20 of 20 each way.

## Bug 4173: the fix let a stale copy block the next rescue

**Found by** a model tester of this change, with real processes: half of 40 UEs lost their sessions.

A keeper now passes a copy before any challenge. If that rescue got no further, the asker kept the copy for ten minutes. At the UE's next rescue the home refused it, and the keeper's current copy, which has the same name, counted as tried.

A new fetch now begins by dropping what was passed for earlier ones. To refuse by epoch would also have cured it, but could start a rescue from a state that is minutes old. The test is `TestACopyThatWasPassedLongAgoCostsNoUEItsNextRescue`. Its outside case has been right in both its forms since.

## What that tester found by reading

It found no way to get a key or take a session at level 7: the mark binds both edges, a relayed vector locks nothing, the digest covers the whole copy, and a ground node answers only for the roamer that its partner has confirmed. It found five gaps in the security page's other claims.

Each of the first three failed in a test before its fix. The model has none of them, and five of its seven rules only record the design.

| way | now |
|---|---|
| The holder has come back empty, and the thief claims the UE for ever | After 4 s a holder that does not know the name counts as lost. |
| The thief searches 2^32 keys for one that verifies the UE's message, and gives it to a copy of its own session. The SIM refuses that challenge, and the UE was told to register again. | A wrong answer refuses only that copy, while anything else can be tried. The test is `TestACopyOfAnotherSessionThatVerifiesAUECostsItNothing`. |
| The home's answer to a rescue had a tag with which the thief could have true challenges relayed | No answer has the tag. |
| A claim keeps a UE that has no session from being told so. A replayed first message costs the home a log entry and an SQN each time. A keeper can link a session's names. | Not fixed. The security page says so. |
