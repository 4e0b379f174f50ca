# Bug 210, in part: `report.html` looked better than its run

**Found by** a model testing the console and the report in a browser.

**How it showed.** The tab said "passed" when every call had dropped. The chart drew sessions that the home had resumed as if they had been handed over.

**Cause.** The title read only `passed`, which says nothing of dropped calls. The timeline had one count for every change of core.

**Fix.** The title begins with the harm, if there is any. Each step of the timeline has `resumed`, which the chart draws in its own colour. It costs nothing.

**Tests.** `TestTheTabAndTheChartHideNoHarm`, in a browser, and `TestTheTimelineTellsResumptionsApart`.
