# A home among peers that are absent or hostile

## Finding a subscriber

An attach went from home to home until one had the IMSI, so one dead core of six kept out 17 of 42 healthy phones. Skipping dead homes needs a failure detector at every home.
Gathering refusals needs state for each attach, which a flood fills. Now every home is offered the attach at once and only the holder answers. A separate roll call, which starts
at the default home, exists only to tell a stranger that it is unknown. Neither keeps state.

A SIM that names a dead core which is not its home is still refused. Offering such an attach to the other homes was tried and taken out: the transcript of rule 9 showed a core
passing on a challenge from a home that it had no recent word from.

## Anchors

Leases could not say whether an anchor lives, since only serving shards ask for them. The leader now asks each anchor for its feed's acknowledgement, and logs the verdict, as allocation is replicated.

## Floods

A limit for each sender was rejected: one beam carries 25,000 honest phones from one address, and addresses can be forged. Turns cost an honest rush nothing, and confine a forger to the nodes that hear it.
A limit on challenges for each subscriber would let anybody lock a subscriber out. Sending the last challenge again bounds the log writes, and the true SIM can still answer it.
With reveals paced, `bench/attach` ran at 13,800 a second against 14,400 before (one run each, on a busy machine).

## Lowering an SQN

Logging each challenge's RAND and time would add 24 bytes to every subscriber, and a clock to the log. The subscriber's SQN already names its latest challenge. So the leader checks
the RAND and the age from memory, and the log checks that no SQN has been used since. An election costs the SIM one more resynchronisation.

## Numbers and top-ups

An MSISDN may be at any shard, so every shard is asked before and after. An import of 500,000 numbered SIMs into three homes went from 1.5 s to 2.3 s, and a repeat of it from 1.5 s to 1.7 s (one run each, on a busy machine).

A backup is not one instant, so a separate file of top-up keys could hold a key without its bytes, or the reverse. The keys travel in the subscriber's sealed block, read with its balance.
