# Bugs 415 and 423 to 425: small faults that a new user meets

| bug | what happened | fix | test |
|---|---|---|---|
| 415 | A column `latitude_degree` was refused. | A coordinate's title may end in any usual spelling of degrees. Other units stay unknown, so radians are never misread. | `TestFilesAsGISToolsSaveThem` |
| 423 | Nausf answered a wrong method with 404, and gzip with 400. | 405 with `Allow`, and 415 with `Accept-Encoding`. | `TestAWrongMethodOrCodingIsAnsweredWithTheRightOne` |
| 423 | No page named the least kernel. | 5.8, read from the calls in use: `SO_TIMESTAMPNS_NEW` is 5.1, and `CAP_BPF` 5.8. No older kernel was tried. | |
| 424 | "Interruption" read 12 ms beside an outage of 3.9 s. | The figure was right, and is of handovers alone. Its row now says so, and the longest outage stands under the handovers. | `TestEachFaultShowsWhatItDidAlsoOnANarrowScreen` |
| 424 | The table of faults did not say what each did, and the page overflowed at 375 px. | Each step of the timeline has its worst outage, and each fault the worst of its steps. Faults that overlap share them. | The same |
| 425 | Problems were below the map. | They come first, and the card is absent while there are none. | `TestProblemsComeFirstAndOnlyTheyAreRed` |
| 425 | A healthy median gap was red. | It had the tail's colour. Each now has its own. | The same |
| 425 | A reload forgot the search, and a deleted subscriber stayed listed. | The search is kept with the token. A 404 removes the row. | `TestTheSearchOutlastsAReloadAndADeletedSubscriberLeavesIt` |
| 425 | A refused sign-in gave no reason. | A revoked token, a role that is too small and a node that cannot check each have their own. | `TestARefusedSignInSaysWhy` |
| 425 | When its node fell silent, the page first offered that core's other nodes. | They come after other cores' nodes. | None |
