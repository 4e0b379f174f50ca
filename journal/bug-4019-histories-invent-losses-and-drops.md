# 4019: histories invented losses and drops, with no fault

**Found by** model testers of credit and of the IMS, on the real programs.

| how it showed | the cause | the fix |
|---|---|---|
| A subscriber was sold a bundle during an upload. Every packet arrived, and its history had a `loss`. | A phone finds a loss by comparing bytes, account by account. A replica counts a postpaid phone's packets under the account that it knows itself, so those on their way at a sale are missing from the old one. A prepaid phone sends its last packets again and pays twice, so one of the two accounts lacks them. | An account that has been superseded names no loss, and bytes that were paid twice explain a shortfall of the new one. |
| A call was held for 10 s, and was listed as dropped at both ends. | An edge took any silence of a UE through which the far end talked for a lost radio. | The edge reads the UE's own RTP and RTCP (`phone/rtpstream.go`). |
| An emergency call went on unbroken as the balance ran out, and was listed as dropped. | An edge's phone listed any call that it had when the credit ended. The same was so for a free destination. | It lists only a call that needs credit. |

## What RTP shows

| across a silence | it was |
|---|---|
| The sequence numbers follow each other, and the timestamps span the silence or RTCP came in it | A pause |
| More than 15 numbers are missing | A drop, whatever the far end did |
| Another SSRC | Another call, unless the far end talked throughout |
| Anything else, or no RTP | A drop if the far end talked throughout, as before |

Numbers that follow each other are not enough: a gNB that stalls and then sends its backlog shows the same. A held call that is hung up sends no further frame, so RTCP in the silence is reported as a pause at once, and tells the other phone the same.

The same reading of the code found two more.

- **4280:** two UEs that hung up and dialled again on the same ports within 3 s had a drop. That guess stood for two UEs that lose their radio together. It is deleted, and RTP's numbers now show that case, at any length.
- **4281:** voice frames that were lost gave a `loss` of data, if the flow had ever carried any. Now it must have carried some since it was last settled.

## Not chosen

- The gateway could say which numbers it lacks in its answer to a Close. That is exact, but changes a message of the packet path for a diagnostic.
- The old account's shortfall could be set against the new one's surplus. A surplus shows only when the flow pauses, which a stream may never do.

**The cost.** Uplink that is really lost in the two seconds before a change of plan or credit has no line. A held call with neither RTP nor RTCP is still an `access` drop, whose text says that the UE may have been muted. Each voice frame that a phone sends has 12 more bytes read, and its state has 32 more. From level 7 a phone's state ends with up to 13 bytes of its RTP, so that its next edge can judge a silence. One that is made from a checkpoint forgets them, since its predecessor may have carried more.

Its three outside cases were each right in two runs of two, on three processors of a machine whose load was over 60.

**Tests,** each of which fails without the fix: `TestAChangeOfAccountIsNoLoss`, `TestACallOnHoldIsNoDrop`, `TestACallThatNeedsNoCreditDoesNotDropWithTheBalance`, `TestARedialOnTheSamePortsIsNoDrop`, `TestAHistoryHasTheDropOfTwoUEsThatLoseTheirRadioTogether`, `TestLostVoiceIsNoLossOfData`.
