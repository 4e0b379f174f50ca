# Bug 937: a moved subscriber's fixed address could be given to nobody

**Found by** a model that tested growth from outside.

**How it showed.** A subscriber with a fixed address moved, attached, and gave the address up. The giver said that it was taken, and the taker that it was foreign.

**Cause.** Receivers fence an address's sessions by their ids, and the taker's prefix is above the giver's. So the giver, to which the address went back, had to let it rest.

| option | verdict |
|---|---|
| Give the giver a fresh prefix too | Fixed addresses of those who stay, in ceded blocks, would then rest at the taker. |
| Fix it again only for a subscriber whose own last session is as late | It needs no new state, but refuses a new SIM, which is the usual case. |
| **Let it rest at the borrower, and fix it there** | Chosen. |

**Fix.** From level 5 such an address goes to the issuer of its last session. That home fixes it for whoever names it, and before any other for whoever names none. It remembers the last session meanwhile, and a parcel carries that, so the address never returns to a home that is too low.
Addresses that rested under level 4 move when the level rises.

**What is left.** It goes to no session without being fixed, until its allocator next takes subscribers.

**Cost.** One number in a parcel. The simulation's check of held addresses now goes by a list of those that rest, in place of each home's count.

**Test.** `TestAnAddressThatItsAllocatorCannotUseCanBeFixedWhereItWas`.
