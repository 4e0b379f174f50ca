# A second reading of the pair, and of what came with it

A model that had written none of them read the changes from c3add71e to ecfcf133, with efe5cce8 and 6798d927. All verdicts here are model-labelled.
It went by the diffs of the tests, the checkers and the models, and not by the commits' messages. The measure for bills was the lab's: a takeover may leave 5 ms of each UE's downlink unbilled, rounded up to a packet, and downlink is delivered when a gNB first takes it.

## Two changes that were undone

In both the product had got worse, and the tests were then made to agree with it, one at a time.

**2420.** A source's successor wrote off all unproven downlink of a UE whose gNB was forwarding: 20 ms and a round trip, and 100 ms in one test. Four commits excused that: d4d73899, d4ff42be, 7491c054 and 477f4112.
The write-off was meant to spare a UE the forwarded packets that an outage loses. But a gNB had taken those, it spared only some of them, and the limits already billed the rest. It is deleted, with all four excuses.
The cost: the test of bug 507 shows bills for up to four packets that the UE never heard, and allows ten. It now demands exactly what the gNBs took, where it had allowed ten packets either way. That test has had no second reader.

**2421.** ff66a72a dropped the condition by which an association that had ended with the last process says nothing of its gNB. It excused the unbilled 20 ms in the simulation, without saying so, and b926af7e moved a story's kill out of their way. The condition, the check and the timing are back.

**2425** showed on the way, at seed 40 of `TestGNBSeeds`. Answers that follow a lost request wait 200 ms for it. If the association ended meanwhile, the rounds that they had proved were written off too: 18 packets where the limit allows 4. They now wait no longer then.
The seed stopped showing it after an unrelated change, so it was traced, and the fix tried, at the commit where it failed.

## Changes that accept more

| commit | verdict |
|---|---|
| 6a1f5b21, a53dc1af, 65be61ce | Right: one packet, or 5 ms, for each takeover. The process tests count a yield as one too. |
| 1cdb42be | Beyond the letter of the allowance, which names only downlink. But it is the same packet, and to bill its sender would bill one that may never have left. Kept, and now in the limits. |
| 2f613849 | **Too wide** (2423). It allowed a packet for each run near the fault, and a takeover's silence makes two runs of one. It now allows one for a UE's voice and one for its data. |
| 076104a5 | Right for `dated_rightly`. **`no_worse` was widened in every run,** and not only after a slow answer (2424). It is now as narrow as the other. |
| 65be61ce | It deleted the only test that a turn's packets leave before its N2. The courier has one again. |
| 177fe2fb | The checker was wrong. The new one counts from the last commit, so up to a second before the quorum went. The 3 s still bound it. |
| 495e5782 | The old test of 2073 asked the impossible, and the new ones are exact. See the limits below. |
| 7cd2234e, e1df5986 | Right. The old test demanded a timer that billed lost packets. The new figure is exact, and within the 600 ms of an edge with no mirror. |
| 92f0e6f6, 76eabafc, a5a604ad | Right. Each expected failure became a test of its bound or its fix. |
| d365bb42 | Right. Its test had let two hours pass by the wall clock alone, and the deleted one was of a deleted mechanism. |
| c083b08a, 95594e38 | Right, and stricter about the address. A barred UE now keeps its session, as a native phone does. |
| b65981fd | Right. It excuses only a phone that was refused during the roll call, and its home must still agree. |
| be587f6b, 5edba523 | Right. `edges` has no run with both a restart and a target's refuge, which its page now says. |
| 9d10355d, 37d701ad, 97c5586c, 6910f844, dddc4c1a, bf752461 | Right. Each follows a wanted change, and checks no less of bills or calls. |
| 7b8e893c, ff66a72a, b5e0fda5, 092cf97f, 623263c5 | The deleted tests were of deleted code, or have successors. SCTP's patience of 90 s bounds only a hang. |
| 6798d927 | Right then. Its test still allowed 400 ms of a cut to be billed, which e1df5986 had ended. It now allows none. |
| 17d8b6e5 | Right. The test gNB had swallowed first messages, and no rule changes. |
| efe5cce8 | Right. A real edge gives up after the same 10 s. |
| 952f4bcf | It halved a test's credit without a word. The test passes with either amount. |
| a996be7c | Right: see below. |

## Bugs that were closed as limits

| bug | verdict |
|---|---|
| 800 | Holds. A cut between two requests changes nothing that an edge receives. |
| 1475 | Holds. The two requests are the same, and a refusal is no wrong answer. |
| 480 | Holds for some bound. Nothing makes the session end during a call, though: 512 rows are still free then. |
| 999, a cut-off core | Holds. |
| 2230 | Holds, since a gNB had taken those packets. |
| 891, every disk lost | It is a choice of service over a small chance, and no proof. It stays, since the promises assume that most disks last. |
| 891, the 65th core | **Fails.** An edge sees its range narrow, and could release the connections outside it, or have had a narrower one. It has its row back. |
| 2055 | **Fails.** The argument lists three choices, and leaves out the one that cores have: hold until the edge is heard or retired. An edge that has lost its memory need not know its sessions to say so to every home. It has its row back, with a test. |
| 2073 | Holds for a filter that goes by the clock. **Fails** for a large quota, as its own entry says: that depends on how much is asked, so a change of pace would show it. It has its row back, with a test. |
| A member that loses its core | **Fails.** The 700 ms are a timer's, and calls drop. It has a row (2426). |
| An SMS behind a cut, after 2460 | Holds, unless a UE's texts are to wait for a plane that may be dead. |
| 1804 | **Fails.** Packets are numbered, and a core knows what it sent that was never reported. The line is missing, and not impossible. It has its row back. |

## Models and code

| what | verdict |
|---|---|
| a996be7c | No committed entry was lost. A scratch test founded shards of 3 to 5, kept all entries from one replica, and struck them with crashes, cuts, and a minority of empty or old disks. Of 20,000 seeds, 5,691 had an empty disk beside one with a term and no entry. None broke a promise or stalled. The code before it stalled in 185 of 1,000. It no longer notices one case beyond the promises: an empty disk beside an old one from before its first entry. |
| `takeover`, safety | No counter-example was found in the code's claims, releases, marks, restarts or beginnings. |
| `takeover`, progress | The model shows none. An active member that heard nobody won its claim and never knew, which stopped the edge. That was found twice, and is fixed (2405). The fix changes who claims when, which the model leaves open, and a mirror that spurns gives no fresh answer. A member that goes deaf just after its claim still stops the edge until it hears. |
| `takeover`, `little_unbilled` | The model has one turn on its way, of one packet. The code has several, and a turn after a stall carries a backlog. So 5 ms is usual, and no bound (2422). |
| `takeover`, `none_late` | The manual left out the pause between the last check and the write. It has that now. |
| `mirroredmoves` | The code does what it says. It has no forwarding, which is where 2420 was. |
| `voicegrants` | No counter-example. It has no flow at the gNB or the UE, and no rescue. By the code, a successor answers a repeated order without waiting for its flow. |
| `skews`, `slices`, `verdicts`, `ratings`, `skips` | No counter-example. `slices` assumes away just the cut of 2055. |
| 3855eee3 | Right. Each way by which a phone's packets reach another edge sets `sharedEpoch`, and the records have it. |
| 73a9bc2c | Right. A mirror doubts only turns that had deliveries, and a yield still goes at once. |

## A reading of that reading's own changes

Another model read these, by their diffs. Its verdicts are model-labelled too.

| commit | verdict |
|---|---|
| 0d618684 | The product's change and the deleted excuses are right. **The test of bug 507 was too wide:** after any outage it allowed a bill for ten unheard packets, though the gNB had forwarded fewer or none. It now allows no more than that gNB forwarded for that UE. |
| 1cdb42be | **Too wide.** Its reason is that both bills lack the same frame, but it excused the sender's alone, and its test had just that case. The sender's bill may now lack only what the receiver's does. |
| ecfcf133 | The argument holds: the home cannot tell a held acknowledgement from a lost SMS. No test held the limit. One now demands exactly one repeat, and one bill. |
| 5ad75eeb | Right, and it accepts no more. Its test's edge now takes the checkpoints that a real one does. |
| cfb1d32c (2408) | Right, and stricter. |
| eb47f4ec (2409) | Right, and it accepts no more. Only a pair has addresses on a link, so an edge with no gate needs no ARP. The order of ARP and the first turn still has no test. |
