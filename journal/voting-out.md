# Voting a dead member out

**Problem.** A restarted replica trusts nothing on its disk, and asks every peer. With one of three dead, a restart of half a second stalled the shard until the dead one was back, and
1,600 to 2,500 calls dropped. A lost site leaves every ground shard in that state for days.

**The plan, and its two holes.** Put the members in the log. Vote the dead one out. A suspect takes the members from the newest log that it hears of, uncommitted changes included, and asks only those.

*An uncommitted shrink proves nothing.* X appends "X and Y" and is cut off. Y and Z elect a leader and commit. Y is wiped, and hears only X, whose log says that X is enough. The model breaks
`commits_survive` this way with `PLEDGE` dropped.

*Two voters are worse than three.* Z is cut off for five seconds and voted out. Y dies, and the cut heals. Three fixed voters go on with X and Z. Two voters wait for Y for ever.

The second cannot simply be patched. If Y and Z may go on without X, then X cannot tell "Y was off, and lost its disk" from "Y and Z committed, then Y lost its disk and Z died". The only trace is on those two disks.
So a survivor can vouch for any restart, or the third can always stand in, but not both. Only time tells the two histories apart.

| option | a restart beside a dead node | the third stands in | verdict |
|---|---|---|---|
| Fixed voters | Stalls | After 1 s | The old behaviour |
| Two voters for good, by Raft's own change of membership | Always works | Never | A short cut and one death stop the shard until an operator acts. |
| Only one of the two may go on with the third | Works for one | For the other | Half of each fault remains. |
| Vouch and stand in, both at once | Works | After 1 s | Loses entries: `HOLD_ENDS` in the model. |
| A pair that is leased for 20 s | Works within 20 s | After 21 s | Chosen. Never worse than fixed voters for longer than that. |
| A lease that grows with the third's absence | Would cover a reboot | After as long | Not built. The wait would outlast a home's 60 s lease, and drop the calls that it is there to keep. |

Twenty seconds is a judgement: long enough to load a large snapshot, and a third of the default lease. The price is that commits in a shard of three now rest on clocks, as forwarding always did.

**What that made of "members in the log".** The entry marks the point from which every commit is on both, and names the pair. It binds only a replica that gets it from the leader of its term.
An entry on a disk is never believed (`OLD_MEMBERS`), so snapshots and the disk's state record did not change. Every quorum is still two of three, so Raft's own safety does not depend on who thinks
what the members are. Raft's learners are used, switched locally at the append: its own entries take effect when applied, which is too late.

**Forwarding alone** looked free, and was not. A follower whose leader dies has entries that may have committed. It may not forward without them for over 3 s, and no leader can tell it until the other has recovered.

| option | verdict |
|---|---|
| Forward without them | An acknowledged bar would be ignored for 20 s. |
| The follower commits them once the leader is silent | A leader that is only cut off then forwards without them. One of the two must stop. |
| The leader syncs before it sends, and the follower commits once it meets the leader's next life | Built, and correct. It put two syncs in series on every write. |
| The same, but the follower holds back its acknowledgement until it hears of the leader's sync | Chosen. The syncs overlap. |

The serial syncs were blamed for a simulated test that lost five packets where four were allowed. That was a wrong guess: the test failed 4 of 300 seeds before the change and 6 after the fix.

**Found on paper.** If only the leader has lost the third, the first design still paired, and the leader's death then cost 21 s in place of 0.6 s. A follower now calls the third for 500 ms before it pledges.

**Found by the model.** Its first run let a follower commit an append from a leader whose next life it had already answered. The code drops those, but nobody had listed that as a rule. It is now `OLD_APPENDS`.
With any leader voting out either peer at any time, the model holds in 44.8 million states. The kept version fixes who does it, and has 13.7 million.

**Found by breaking the code.** The first chaos for pairs changed the voters 11 times in 20 runs of two minutes, because the faults never paused. With a calm before each round it did so 89 times in 6. Of 16 guards then removed one at a
time, the tests caught 11, and two more after new tests. Three were not caught: a permit assumed at a release, the synced index, and the term of the entry, which the model covers.

**Found by real processes.** With a dead replica and a restarting one, a call's second leg kept moving between the two, each time with a longer grace. When the first leg's replica then died, the uplink was silent
for up to 1.5 s, in 4 of 9 runs. A phone now moves at once to a replica that delivers when neither leg does.

**Result.** `scenarios/two-faults.yaml`: six restarts beside dead nodes, with kept, old and empty disks. Of 500 calls none dropped, and the longest silence was 102 ms.

**Found by 12,000 seeds, and not by 2,000.** While a new leader's disk was stuck, its follower answered each append with a short acknowledgement, and Raft answered that with the append. With a network that
repeats messages, six seeds never ended. A short acknowledgement is now sent once, and the test limits the number of messages.

## The rules at level 6

A suspect cannot recover from one peer alone, as it may have committed entries with the other. So when a replica has been silent
for 3.1 s, the leader *votes it out* by an entry in the log. The other two are then a *pair*, and every commit is on both.

- Each is *bound* from the moment that it appends the entry: it does not follow the third, vote for it or count it. An entry
  on a disk binds nobody, since the disk may be old.
- Every 100 ms each gives the other a *pledge* to stay bound for 20 s. A follower first calls the third for 500 ms, and refuses if it answers.
- A replica that holds a pledge knows that nothing commits without it. It gives itself forwarding leases, and *vouches* for a
  partner that restarts, with a kept, old or empty disk. The new life recovers from it alone, and is bound like the old.
- A pledge is shorter by the time for which its giver's disk or entries have been stuck. A pair that saves nothing therefore stops forwarding within 23 s.
- The follower acknowledges only what the leader has synced too, so it can commit those entries by itself if the leader restarts.
- The third returns as a learner, which gets entries and counts for nothing. When it has caught up, or answers the follower, the
  pair release each other, and a second entry records that all three vote.

The pair forms within 5 s of the loss. What happens at the next fault:

| the next fault | forwarding at the survivor | the log |
|---|---|---|
| One of the pair restarts within 3 s | Goes on, however long the recovery takes | Goes on after the recovery |
| It restarts within 20 s | Goes on. If the leader died with an entry in flight, it stops from 3 s until the leader's process is back. | Goes on after the recovery |
| It stays away longer, or both restart | Stops | Waits until the third is back or replaced |
| It dies, and the third returns without having restarted | As for a restart within 20 s | Goes on with the third, 21 s after the death |

The limit of 20 s cannot be lifted. A survivor cannot tell a partner that was switched off from one that went on with the third and
then lost its disk, except by the time that has passed. The last row is the price: three fixed voters would go on after 1 s.

Shards of five or more need no pair: with one dead and one restarting they keep a majority. In a shard of two or four, that
restart waits for the dead node, and so it does in any shard that is down to a bare majority.
