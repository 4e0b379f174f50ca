# Bug 238: two top-ups' keys in Latin-1 were one key

**Found by** a model testing the clients and connectors.

**How it showed.** Payments with the keys `Müller` and `Möller` in Latin-1 both got 200, and only the first was added.

**Cause.** JSON reads each byte that is not UTF-8 as U+FFFD.

**Fix.** A key that is not UTF-8, or has that character, is refused at every door.

**Cost.** Such a key that an earlier release took is refused when it is repeated, and still adds nothing.

**Test.** `TestAKeyThatIsNotTextIsRefused`.
