# Bug 982: `who-had --at 14:02` named the wrong subscriber

**Found by** a model that tested the operator's tools from outside.

**How it showed.** An address changed hands at 14:02:04. `who-had --at 14:02` named only its first holder, and `history ADDRESS --at 14:02` gave that one's history.

**Cause.** The command turned the minute into its first instant, and the API widens a time only to its second. `history` also compared only the first and the last holder, so it missed one between two sessions of another.

**Fix.** A minute or a day stands for all of it. The command sends its end as the new parameter `at_until`. `history` refuses if any two holders differ. **Cost.** None.

**Tests.** `TestAtStandsForAllOfTheMinuteOrDayThatItNames`, `TestAMinuteNamesEveryHolderOfAnAddress`.
