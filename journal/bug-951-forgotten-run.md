# Bug 951: a text from a forgotten run was delivered and billed twice

**Found by** a model that tested the core from outside.

**How it showed.** A cut-off plane saved a text, and the phone's next core delivered it. The phone then lost its power 16 times. When the plane came back, the text came again.

**Cause.** A home kept a sender's last 16 runs, whether or not a core could still have parts of an older one.

**Fix.** A run notes the session of its last part, and stays while the home has that session. That lasts until a week after every core has emptied its counts stream. Keeping more runs for everybody would have cost that memory for ever, for each sensor that registers anew to send one text.

**Past the bound.** The home still forgets a run beyond 1,024 later ones. It then notes that run's last epoch, and reports any text from before that as `unconfirmed`. So none comes twice or is billed twice: `TestATextOfAForgottenRunIsNotDeliveredAgain`, which without that printed `has ["a" "a"]`. The report is true whether or not another core's copy was delivered: `TestATextOfAForgottenRunIsNotReportedAsFailed`.

No home with bounded memory can say more. A cut-off core may hold a part of any of a sender's runs. Whether it must be delivered depends on whether another core has passed the same run on, and runs have random names. So the home needs the set of names, and a sender can add to that for as long as the cut lasts.

| past the bound | what goes wrong instead |
|---|---|
| Keep every run | One phone can grow its account until no backup's page or parcel holds it. |
| Drop every unknown run of an epoch that had a forgotten one | A text that no other core had is lost, with no report. |
| Report it as `overtaken` | That is false if it was delivered. |
| **Report it as `unconfirmed`** | The sender is left in doubt. Chosen, since the receiver and the bill are then right. |
| Deliver it | It may come twice, and be billed twice. That was the first choice. |
| Refuse the sender's new runs | A sensor that registers for each text, every ten minutes, has 1,024 in the week for which sessions are kept. It would be refused with no fault. |

**Cost.** Up to 64 bytes for each run of about the last week, where a sender had 16 at most. Level 5.

**Test.** `TestARunIsRememberedWhileACoreMayHaveItsParts`.

A second reader proposed forgetting first the runs whose cores have all been heard. But the home cannot know a run's cores. A phone hands a part to each core that it meets, in later sessions too, and a core that never served it carries one sealed. The one that matters is the one that has not been heard. So a run's cores are all cores, which is the present rule.
