# Bug 335: small wrong answers of the API

**Found by** a model that followed the manual for clients and connectors.

| how it showed | cause | fix |
|---|---|---|
| A postpaid subscriber showed its last `balance_bytes`, and `"prepaid": true` then made that 0. | The view copied a figure that no longer counts. | It shows 0, and nothing held. |
| `"if_version": 0` made the top-up, whatever the version. | Zero stands for "not given". | It is refused with 422, since no subscriber has that version. |
| `+00123456` was stored with its zeros, and an export then read as another number. | Only one of `+` and `00` was dropped. | Both are, as in a SIM file. |
| A plan took a rate of 2^64 − 1. | Only the command line had a range. | The API has its upper end. The lower one guards against a missing unit, so the API, which has no units, still takes 1. |
| `baton phone --imsi` and the console's search refused `imsi-001…`, the form of every charging record. | Only `baton subscriber` dropped the prefix. | They do too. |

**Cost.** A program that sent `if_version: 0` for none must leave the field out.

**Test.** `TestNoFieldIsTakenForSomethingElse`, and `TestASearchTakesTheFormOfAChargingRecord`. `--imsi` has none.
