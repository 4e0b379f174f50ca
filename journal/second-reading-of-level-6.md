# A second reading of level 6

A model that had written none of it read each change since 0.7.0 that lets a test accept more, each new limit, and each new Spin model beside its code. The verdicts are that model's. One is reasoned unless it names a test or a figure.

## What it found

| fault | how | outcome |
|---|---|---|
| 2050 | `verdicts.pml` has no session that ends. A probe tried eight events just after a handover in a cut of N3. After a deregistration, 50 lost packets of 50 were billed. The target looked the UE up by its session. | Fixed: it looks by the move. |
| 2051 | The model let the target's patience run out only if no verdict was on its way. The code has a timer. With the source cut off or stalled for 3 s, 5,368 bytes were billed for 2,728. | Open. The model now has the timer. |
| 2052 | The story "N3 has never reached the gNB" restarted the machine of an edge whose gNB *had* answered. Its new assertion blessed a bill of 26,400 bytes for none, with no bound in time. | Fixed: the list is on disk too. |
| 2053 | The argument for "not sent, though delivered" is that a cut can outlast any wait. The edge waited only until its core noticed the cut. | Fixed: with a copy unanswered, it waits its 20 s. |
| 2054 | `ratings.pml` has two bundles. 400,000 random histories of two or three, with their counts shuffled, left no debt with two, and did with three. | Open |

**2051.** The source knows the truth, so this is no limit. To write the packets off at the timeout would leave 20 ms unbilled whenever a source is cut off in a handover, which is one fault and not two. To wait for ever would hold the count of every UE whose source dies. A fix needs the source to bill those bytes itself, and a sender's receipt has no branches.

**2053** costs a UE up to 20 s for its refusal, if it sends in the first 1.5 s of a cut. The test of that case allowed 3 s, and now allows 21. That change is this reader's own, so it needs another.

**Wrong guesses.** The first test of 2053 passed without the fix. It stepped by 4 ms, and the rig loses only the answer at 18 ms. `TestAnSMSWhoseAnswerACutTakesIsDeliveredOnce` had the same step, and so had never played its case.
The first example for 2054, worked by hand, left no debt. It takes a first bundle that outlasts the other two.

## Tests that accept more

| commit | verdict |
|---|---|
| 56b3084b | **Failed:** 2052. The story now loses the disk too, and a new one demands no bill. |
| 831dd97e | **Too loose.** A record from the beginning to the end of time passed, and so did none. It now opens by the call's first second, and ends by the move, or 12 s after the call. |
| c864f1a7 | The excuse is right, and the complaints guide states it. It **had no cap,** and now has one move, and one more in 5,000. The merged test of 1204 is stricter than its three. |
| d83754b2 | The reason holds. It excused 20 ms on **both sides** of a refusal, and now only before it. |
| 41c9deb2 | Holds. The handover's half of 892 **had no test,** and now has. |
| 5257de71 | It **dropped a case,** in which the receiver reports first. That is back. |
| 70bc86b6 | Holds, and the checker is stricter. But see 2053. |
| d25256ba | The test is tight. But the product ends a session and drops a call for want of rows, which is a bug and not a limit. 480 has its row again. |
| 097f9d18 | Holds. The simulation does not demand that a refused packet goes unbilled. The edge's rig does. |
| 12c97bae | Holds. A stalled edge reports nothing, and it is still 600 ms of running time. |
| cf8074cd | Holds. The longest wait seen was 823 ms. A true drop in that last second is hidden too. |
| 65c87e2c | Holds. The test UE now repeats every refused SMS, so no search sees what a user is told. Only `submitOnce` does. |
| 2e11ec31, 8fffd589, 3555b740, efdb66df, aba17ea3, 2192edbf | Each demands the bound that the limits state. |
| 8ca0f702, c7f2dfd7, c256d081 | The tests that went are in `old_join_test.go`, in `sctp/assoc`, or back as assertions. |
| c825b681, 5d967cc1 | What went tested a deleted mechanism, or phones of 0.6.0. |
| cb16f629, cc29c178, 431d6ecc, 2fa764ee, 4c6dcf0c, fafee96f, b5c3c087 | Each follows a change of behaviour, and is as strict about the new one. |
| 4db738fe | No check is looser. The lab and the simulation got the product's second queue. |
| 445f97fe, c3b0c8b1, d0a0d870, e3f90c75, 214effc7, 64845e11, 6235eb77, f6abe9b2, f7baa06a, 40d7ef66, 809e0d1c, 70755ec5 | These change or remove tests too. None excuses a fault. The last two stop routing to a gateway node that has withdrawn its route, as a data network does. |

## Limits

| limit | verdict |
|---|---|
| 892 | Holds for an edge that ends, the target included. It did not reach 2050, 2051 or 2052. |
| 1161 | Holds. "Has never answered" now means since the edge got its disk. |
| 1480 | Holds for the gNB's three cases. The dead edge's 600 ms is a choice of how often to report: only the last round trip is beyond any core. |
| 154 | Holds across shards. At one shard the million is a choice of memory, and harms only a caller that uses one key for two subscribers. |
| 159 | Holds. |
| 380 | Holds. `--without-majority` asks the log first, and obeys its refusal. |
| 1474 | Holds. The same argument covers a standard UE that gets the text again, which the row lacked. |
| 591 | Holds. Every witness is behind the node's own queue, so the choice is between calls and the bill. The code also goes on alone beside a sibling that runs and is not heard, and widens its window behind the sibling's queue. The row now says both. |
| Delivered, and "not sent" | Holds only for a cut of 20 s: 2053. |
| Delivered, and `expired` | Holds, for any sender. The home could say `unconfirmed` after a delivery with no answer, but only by logging each try. |
| A call drops if a sibling cannot hear its node, behind bad links to the anchors | New with the mirror. It takes two faults, and is the other side of 591's choice. |

Rows were given to what only the journal had: 2054, 2055, 2056, and the rest of 480, 891, 1640, 1804 and 1890.

## Models

| model | what it leaves out, and whether that matters |
|---|---|
| `ratings` | A third bundle: 2054. A month, which was not searched. |
| `slices` | A count that cannot reach the home before it answers: 2055. A new balance, a second move and an expiry were read in the code, and each errs towards holding credit. |
| `verdicts` | 2050 and 2051. A target that restarts bills the listed bytes, which is within 892. |
| `submissions` | It knows every repeat for ever: the rest of 1890. It promises nothing of a refused text that had left: 2053. Not tried: a target with no last state may send a part from its snapshot that the source has refused since. |
| `mirrors` | Going on alone beside a living sibling, and a third node. No fault was found in the code. |
| `mirroredmoves` | Its target took a cancel only if the UE was still at the source, which no target knows. Without that it still holds, in the same 5,854 states. It has no second attempt, which a deposed member's late cancel could hit. |
| `takeover` | See below. No counter-example was found within it. |

Whoever builds the takeover needs four rules that neither the plan nor the model has.

- **Who begins.** The model starts with one member alone. A member that boots empty and hears nobody cannot tell a dead partner from one that serves alone behind a cut, and a witness that has restarted knows neither. That needs the core's log.
- **Who numbers a pairing.** A witness goes by the highest number, which the model takes from one counter. Two members that have both lost their memory would begin again below it. The same log entry can give the base.
- **A kill in mid-turn.** A turn is one step here. Records in shared memory can be half changed, so a process must go on from its last whole turn.
- **How late is too late.** A deposed member may send its last turn at any time. SCTP drops a repeat, but a G-PDU may by then name a TEID that the gNB has given to another UE, and an ARP takes the address back.

## Later changes that accept more

These were read, and not run.

| commit | verdict |
|---|---|
| 7fc56981 | Right. The deleted test demanded a commit, and the promise is the bar's, which has its own test now. The 23 s bound stays. |
| 8473d806 | Right for the share: 1 s in 10 with no wait is the old first stage, and the new test holds each later one from both sides. But no unit test now shows that a loop which is far behind reaches fresh packets. Only the lab's starved runs do. |
| 04cbce1b | Stricter. A registration must now succeed at once, and a restore must end all three. |
| 0162aa5c | Right. The role gains one route that only reads, and `security.md` says so. |
| e398f32b | Right, since the verdict's rules stand. If most machines lose much time alike, none is refused, and only the monitor shows it. |
| 2f00535a | Right. The old test's quota is now among those that must bill exactly. The new limit has bounds on both sides. |
| be67d558 | The rig excuses less than it did. The 45 ms in the limits is new, and is held by every seed of the pair's test. The lab's checkers do not allow it, so a double fault there would fail a run. |
| 57df54bb | Stricter: the credit must now stay held after 11 minutes, and come back on return or retirement. |
| f47daa43 | Right. A deposed member's note can only raise a stamp, and only to an epoch that it did send under. Its packets under an older epoch still pass as its successor's, as they did before. |
| d857e180 | Right. No promise or bound changes, so a sick machine cannot make a pass. Its stalls can make a run void that would have failed, by the same rule as before. |
| 46fe0318 | Right beside an edge of 0.7.0, but too wide: it also stops waiting for replaced edges, until the upgrade is finalised (2721). Level 6 is unchanged. |
| 7ab93039 | Read for what a dishonest edge gains. It can now take sessions from the whole federation, and more of them with each renaming, which `security.md` did not allow (2720). The new `passedCopy` also lets it name any edge as a copy's holder, but it could plant or spoil a copy before. |
| 7ab93039 | Right. A story still ends with no copy at either edge. After a reboot that is not asked, and nothing in the rig then shows that the copies expire. The story of credit keeps its bounds. |
| 5c62d49f | Right: the tests' constants follow the range, and their bounds stand. It trades a bug for a limit that is 16 times as likely, and `limits.md` says so. At 1,000 connections a second, a call of over an hour is now released. |
| 40572a33 | Right. Sums of bytes are judged as before, and a group with no IMS may have no such record. Kamailio's bill is one frame looser each way, for its new takeover, which is a limit. |
| 0ab850b4 | Right. Each place in a mailbox still excuses one text. The judge knows only how many wait, and not which, as before. |
| 27f8b7f8 | Safe off the path, which lacks the replica's random 64-bit stream. Somebody who reads and forges can have 15 records of any kind refused, and again after each authentic one. The bound in `security.md` read as if it were once. Nothing forged is delivered or billed. |
| 7036de7a | Right. Only a standard UE's rule is wider, since its edge's phone ends with its session. The cap on such moves is unchanged, and the guide states the case. |
| cc5c0d29 | Right. Each command touches one session: a list of bounded length, or that session's holds. |
| 25f331b1 | The CMAC and the counter mode are right by reading, for whole, padded and empty last blocks. Their test holds them to free5gc's for every length up to 299. |
| e8dd46a5 | The HMAC is right for its 32-byte keys. The last key that it derived stays in the pool's memory until the next. |
| 00a1fbe9 | Right for the test gNB: it needs some end to a request that the edge now leaves unanswered. But its 1 s is a guess, and no real gNB has been tried with such a request. |
| 717f5703 | Right. Nothing is dated back by more than a turn and 0.5 ms, and a test holds that. It lowers every standard UE's gap, so a gap from before it, 0.7.0's too, is not comparable with one from after. |
| 57e8b097 | Right. A stray is skipped only where a gNB takes it. A UE that hears one twice is still recorded, and one that it never hears is not delivered. |
| 96345009 | Right. The old test demanded a failed handover. The new one cuts the source off, and demands that the credit is spent exactly. |
| 7e48f9e1 | Stricter: one more case. The limit says 200 ms, and the test cuts 250 ms before the command, so the 50 between are not shown. |
| c79b337e | Its tests accept no more than before. The chaos of takeovers keeps all three of its demands, and the one test that went is covered by twenty conditional handovers that may lose no frame. |
| 0563102a | Right for a late Abort, a third handover and a flight. **It leaves one case:** a next target in front of the same shard still displaces the woken spare. A UE whose two edges share a core is then unserved until it leaves, as in 2683. |
