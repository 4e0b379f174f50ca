# Bug 889: the console misled a support desk in six ways

**Found by** a model that tested the console from outside.

| how it showed | cause | fix | test |
|---|---|---|---|
| A deleted subscriber's history could not be found by IMSI. | Only a row of the search opened a history. | A search that finds nobody offers it. It takes a click, since each read is audited. | `TestADeletedSubscribersHistoryIsFoundByIMSI` |
| A subscriber on a plane that had been dead for 95 s was green. | The colour went by the home's record alone. | It also goes by whether that shard answers. | `TestASubscriberOnADeadPlaneIsNotShownAsServed` |
| A top-up of 10,400 MB read "10 GB". | Amounts had two digits. | Credit is written in exact megabytes. | `TestCreditIsWrittenExactly` |
| The history stayed as it was after a change on the same page. | It was read once, and had no date. | It is read again after each such change, and says when. | `TestTheHistoryFollowsAChangeAndSaysItsAge` |
| A whole number that begins 20 others was not listed. | The list has the first 20 matches. | A full list also asks for whole matches, by the new parameter `whole`, and puts them first. | `TestAWholeNumberIsFoundThoughItBeginsManyOthers` |
| A clean detach while the far end sent was "Call dropped". | A gateway does not learn of a detach. | A silence that only a gateway saw, within 1 s of a detach, is no drop. | `TestEachDropIsToldOnceWithItsCause` |

The four tests of the page run in Chromium.

**Cost.** One more audited read for each change. Each detach is stored twice, so that the list of everybody's drops finds it.
