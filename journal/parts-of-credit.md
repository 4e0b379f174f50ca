# One owner for the parts of a balance

**The problem.** A balance was one sum, with the month, the bundles, the debt and the holds kept beside it. Each of seven operations had to remember each of those, and most forgot one: bugs 861 to 865, 869 and 967.

Now `balance.Parts` has the parts, and the balance is their sum. A home opens a copy, changes it and commits it. The commit alone makes notices, ends an overdraft and revises the holds.
A row stores no lasting credit: that is its balance less the rest. So old snapshots, parcels and backups need only one conversion, which is to have the month and the bundles pay any debt.

## Which part pays for a late count

| option | verdict |
|---|---|
| Whatever is there when it arrives | The old rule. A bundle that expired under a download at 3.2 Mbit/s left a debt of 3 MB. |
| A credit version for each month and bundle | Exact. But a version ends every hold and refuses a moment of uplink, and the old version's counts would have to lower the new one's allowance. |
| End a part only when every core has answered a barrier | One core that is away would keep every subscriber's expired bundles in the balance. |
| **Go by the count's date, and keep what a part had left at its end** | Chosen. Counts have dates already, for their records. |
| **A credit version only where an overdraft ends** | Chosen too. With dates alone, a reading that began slowly could bring 10 s of full speed free. No hold matters at a balance of zero, and [others are carried over](bug-1145-slow-bytes-take-a-top-up.md). |

A reading has one date, that of its first draft, and spans up to 10 s. So a replica now saves its reading at every new profile. That leaves about a second on the wrong side of a prepaid renewal, an expiry or a sale.
A postpaid renewal makes no new profile, and leaves up to 10 s. Making one would send a message to every attached phone at midnight.

A receipt is dated by its receiver's reading, which the sender's profile does not cut. At first, uplink to a busy phone so missed a new bundle for up to 10 s. It is now charged as of that reading's end.

The parts go by the agreed time. The logged time stands for up to an hour after clocks are set back, and a bundle that was sold then would have begun in the future.

## Holds

A hold is bytes that may yet be billed. The first idea was to lower it by whatever expires. That frees lasting credit when a bundle expires that was bought after the session ended, and the silent core may have spent that credit.
So each hold is charged on trial, to a copy of the parts and at the date of its session's end, and keeps back only what that takes from the balance. Its session's real counts are dated no later, so they are paid just as the trial was.

## Cost and limits

- A row grows by 32 bytes, and a bundle by 8.
- One more reading for each new profile of a session that has unsaved counts.
- A count that is over 14 days late may find its bundle's remainder gone, and is paid from other credit.
- A serving shard whose clocks were mostly behind had its bytes charged to earlier parts: [bug 1261](bug-1261-a-cores-wrong-clocks.md).
- No message between parties was added, and no Promela model was changed.

**Tests.** `TestCreditAgreesWithItsModelHoweverLateCountsCome` runs 60 random steps against a model of 60 lines, with counts held back and snapshots between.
`TestADebtFromLevel4IsPaidOnce`, `TestADebtInABackupOfLevel4IsPaidOnce` and `TestAHoldFromLevel4SwallowsNoTopUp` convert old state. A top-up that level 4 had already mixed with such a debt cannot be told from other credit, and is not put right.
