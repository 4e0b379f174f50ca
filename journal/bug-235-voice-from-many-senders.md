# Marked downlink from several senders had no limit

**Found by** a model testing the unreleased code.

**How it showed.** A phone whose plan has no data got 1,000 kbit/s of marked packets from five senders, where voice is 256.

**Cause.** A replica passed all voice downlink, because its origin had held it to the allowance. Nobody added the origins up.

**Fix.** Where the plan caps data or has none, the replica holds the sum to the allowance, and the rest is data. Two legs that each drop other packets would together pass twice as much, so the second replica stands back while the sum is over.

**Cost.** A call on such a plan has one leg while its senders are over the allowance.

**Test.** `TestSeveralCallersShareOneAllowanceOfVoice`.
