# A liar's sender, and a starved gateway (open)

**Found by** a model that read the journal and the commit history for weakened promises.

- **A liar can have an honest sender overspend.** It takes packets, and answers that they never came: `TestALiarCannotHaveItsSenderOverspend`. To everybody else that is the same as a radio that lost them, whose credit must go back.
  So one of "service stops at the balance" and "a lost packet costs nothing" must give way. [lying-phones.md](lying-phones.md) has the options. The checker's `denied` allows just those bytes, and stays.
- **A gateway node that is killed while overloaded leaves more than 100 ms unbilled.** See [loaded-seeds.md](loaded-seeds.md).
- **A phone was once refused with 9,688 bytes left.** It was not reproduced. A balance includes what is held, which would look just like that, and `subscriber show` now tells the two apart.
