# A liar for the simulation

**Problem.** A phone's word now ends an epoch, and makes the bill. Only the models had dishonest phones, and they do not run the product's code.

| option | verdict |
|---|---|
| Open, change and reseal a phone's records | Rejected. The checker has the keys, but each lie must be thought of, and be kept in step with the radio's formats. |
| Switches for lies in `internal/phone` | Rejected. It is product code that exists to be wrong. |
| Copy a phone, and let both halves go on | Chosen. |

Each half is the product's honest phone, so the copy knows no format. Together they have two radios and two memories. They use an epoch that one has renounced, wake two grants,
send one number twice, report counts that are too low, and spend one balance twice. A phone is a pure state machine, so the copy is a new phone that is given the same inputs.
That needs no reflection, and no `Clone` in the product.

A liar is owed no service, and may deny what it took. Everything else is still checked: its uplink to a gateway is billed in full, nobody is billed beyond delivery, no honest phone's
balance is overspent, and a later epoch is served only after the earlier was given up or renounced.

It does not invent numbers. A count that is too high, or a forged acknowledgement, is left to the unit tests and the models.

## Wrong guesses

- The check for a repeated nonce assumed that a node's records leave in order. With two endpoints for one session they do not, and 5 of 900 seeds failed. It now keeps the set.
- The half that the subscriber kept was first owed service. The other can take the session away from under it, so both are now switched off at the healing.

## A liar that denies to the sender and admits to the home

Two seeds with random timers overdrew an honest sender, by 2,000 and 700 bytes. The liar answers a Close with too little, the sender spends that credit again, and the liar's full receipt is then billed.
No option was built, because each breaks another promise:

| option | what it breaks |
|---|---|
| Give no credit back for packets to phones | An honest sender pays for what the receiver's radio lost. |
| Give it back once the receiver's session is closed for good | That is a week later. |
| Bill a receipt only as far as the sender has not been told that it was lost | The balance holds, but as much is delivered beyond it, and is now unbilled too. |
