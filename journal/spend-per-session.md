# A spend for each session, and what is held

**Problem.** One spend ran over all of a subscriber's sessions, merged by maximum. A hold raised it, and late counts used the hold up. Nothing said whose bytes were whose:

- A phone killed twice, 0.4 s apart, in a download took 613,200 bytes on a balance of 600,000. The second session's bills had used up the first one's hold.
- A phone spent on board a cut-off plane, resumed elsewhere, and was restarted. It took 449,000 bytes on a balance of 250,000, since only the last owner was thought of.

| option | verdict |
|---|---|
| Keep the one spend, and put holds on top of it | A trial overspent: a late count and its hold cannot be matched. |
| Start each session's spend at zero, and allow it what was paid, less the most that each earlier session may have spent | Chosen. A hold belongs to one session, and only that session's counts move it. |

## Half, or all

[The earlier choice](write-offs.md#a-phone-that-starts-afresh) was to hold half of the credit while a former owner is silent, for 10 minutes. Spend 80% on board, restart, and there is 50% more. No fraction below the whole is sound,
and no time limit either. So all is held until that core is back or retired, or the week is over in which its counts are taken.

The price falls on a prepaid phone that loses its memory while its core is cut off: it has no service. A phone that remembers states its spend in its attach, sealed, and only that is held.
A top-up can be used at once, a new balance ends the hold, and `baton status` names the core.

The spend must reach the home no later than the news that the session has moved on. Counts and reports travel in different streams, and only a one-second wait had hidden that. It now goes in the report stream, ahead of a surrender or a renunciation.

## Downlink since the last report

The first version held the greatest count that any replica had sent, less what the phone had reported. Two legs of a call that each lose other frames deliver more than either sent:
51,180 bytes on a balance of 50,000. The sum of their whole counts is an upper bound, but about twice the call. So each replica says what it has sent since the phone's last report, and those are added.

## A mistake that the simulation could not see

The spend in the attach was kept as a slice of the datagram that brought it. The simulation never reused a datagram, and every test passed. On real sockets the bytes were overwritten before the home read them,
and the audit found remembering phones with their credit held. The simulation now wipes each datagram after the turn that took it.

## What is left

A sender gets back the credit for packets that its receiver denies. That cannot be told from loss on the receiver's radio, whose credit must come back. The checker used to excuse the sender's whole bill beside a liar.
It now excuses no bill, and only that credit. Two of 6,500 seeds need it.

Uplink that a session leaves unconfirmed is held for 15 s if its phone remembers. Holding it for longer would keep the last second of credit from every phone that attaches again after a loss.
