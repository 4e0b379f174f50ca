# Bug 414: times in records varied in width

**Cause.** Go's RFC 3339 layout drops the zeros that end a fraction. One column so had `16.861Z`, `16.86Z` and `16Z`, which do not sort as text, and a reader with one format failed once in a thousand rows.

**The same elsewhere.** JSON Lines, the API's records and `billing recover` had it too.

**Fix.** A record's time has a type of its own, whose text always has three decimals. Parquet's column is as before.

Parquet's five columns of strings without a dictionary were in the library's default, DELTA_LENGTH_BYTE_ARRAY, which Spark 3.2 is reported to refuse (a part of bug 423). They are now plain. Spark itself was not run.

**Tests.** `TestTimesAreOfOneWidth` and `TestParquetHasATimestampAndOnlyTheEncodingsThatEveryReaderHas`.
