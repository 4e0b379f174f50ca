# Bug 4194: waiting texts made a move of subscribers stall both homes

**Found by** a model tester of the operator's tools. With 100 MB of texts waiting for 1,000 phones, moving them to another home caused three elections, 503s for bars, and 3 s of silence in a bystander's call.

**Cause.** One entry packs up to 1,024 rows. A row paid for its sessions and its top-ups, and not for its mailbox. The taker applies a parcel in one entry too.

**Fix.** From level 7 a row also pays for its mailbox's bytes, so a parcel has about 130 kB and one more subscriber.

**Cost.** Texts move at about 5 MB a second, or a mailbox in each 25 ms. One mailbox still goes whole, with up to 7 MB.

**Test.** `TestAParcelIsBoundedByItsTextsToo`.
