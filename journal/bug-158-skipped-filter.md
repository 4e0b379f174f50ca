# Bug 158: a mistyped filter withdrew every move

**Found by** a model that tried public bug reports on Baton.

**How it showed.** `DELETE …/moves` with `?cell=1`, with `?cells=`, or with the filter as a body, answered 204 and emptied the coverage plan.

**Cause.** The router skips what it does not know, and reads an empty value as none. No filter means all.

**Fix.** Every route refuses a parameter that it does not have, or that is given twice. A change that is picked by parameters also refuses an empty one, and a body. `opens` is parsed by the route, since the first instant of year 1 read as none too.

**Cost.** A program that adds parameters of its own gets 422.

**Test.** `TestAFilterThatIsNotUnderstoodWithdrawsNothing`.
