# Bug 304: after `--accept-loss`, a subscriber was billed for another's bytes

**Found by** a model that read the fix of [269](bug-269-accept-loss-leaves-streams-stuck.md).

**How it showed.** A phone was served and anchored by its own home shard, which then went on from an old log. `status` said that all was well, the session's id was issued again, and another prepaid subscriber was billed 34,000 bytes for 4,000 (2 of 2, and the control passed).

**Cause.** Only shards compare what they have sent each other. Here only the gateway had acted on the lost entries, and it still had its running count under that id.

**It is open,** and no fix has been tried. Restarting the gateways cures it. A home that accepts a loss could skip ahead in its session ids, as a restore does.

**Test.** None yet.
