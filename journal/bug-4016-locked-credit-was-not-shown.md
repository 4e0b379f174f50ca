# Bug 4016: credit was locked, and `subscriber show` said that none was held

**Found by** a model tester of billing. A UE with 100 kB sent 60 to a phone that had just lost its power. It could then use only 40, while its account showed 60 and no hold. A silent source's slice was left out likewise.

**Cause.** The figure had only the home's own holds. A live session keeps these bytes back itself.

**Fix.** The home already has its replicas' figures of the open uplink, and now shows those too.

| option | verdict |
|---|---|
| Show every open byte | Each sound call to a phone would show a few kB as held. |
| Add up the replicas' figures, as a hold does | Both legs of a call repeat what the phone has stated. It is the greater that is shown. |
| **Show what has been open for 15 s with none billed** | Chosen, for gateways and for phones apart. A slice is shown once its target has asked about the source. |

**Cost.** A tab with open uplink has four more numbers, from level 7. They decide nothing. Bytes that are stuck at one phone stay hidden while the session is billed for what it sends to another.

**Tests.** `TestWhatIsOpenAtASilentPhoneIsShownAsHeld`, and `TestASilentSourcesSliceIsShownAsHeld`, in which the UE can send just the balance less what is shown.

**Runs.** Its outside case was right in its one run: all 60,000 bytes were shown.

## Why no time ends these holds

The bytes are bounded: a flow of data stalls with 64 KiB unanswered, and a slice is half of the credit at most. The time is not, and this is why.

Take two runs. In one the receiver lost its power before the packets came. In the other it took them and then lost its cover, and reports them a day later. Until then every core, the sender and the home have the same inputs in both.
Delivered bytes must be billed, so to free the credit at any time is an overdraft in the second run. To free it and never bill those bytes breaks the other promise.
The same holds for a cut-off core or edge in the receiver's place. What ends such a hold is a word from outside: the silent party's, the end of a receiver's session, a retirement ([4015](bug-4015-a-retired-edge-still-held-credit.md)), or a new balance, except on a month or a bundle.

A second model read this, and found it sound only while bills are made at the receiving phone and nothing is written off. Both are choices of design.

This does not reach [999](bug-999-credit-is-held-after-a-rescue.md), whose receiver lives and could be asked. That stays open.
