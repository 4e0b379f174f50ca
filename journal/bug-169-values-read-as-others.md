# Bug 169: values were read as something else

**Found by.** A model following a newcomer's path, and one testing the clients.

**How it showed.** `weight: 0` got a full share of the pools. `min: 24.000` was 24, and `crosslink_km: 2.250` was 2.25. A token's hash in capitals never
matched. In SIM files `OP(c)` was OP, `Transport_key:,001` was a title, `+31.612.345.00` lost its last two digits, a row of `#N/A` was a comment, and Open5GS's
SQN of 12 digits was hex. A plan named by 32 hex digits made an export that could not be imported.

**Cause.** Zero stood for "left out". Only whole numbers were checked for a point between thousands. Each of the rest was a pattern that was a little too wide,
or too narrow.

**Fix.** A field's tag says that it may not be written as zero, or may be in the thousands; a scenario's bounds and byte counts have the same check. Hashes are
compared in small letters. `OP(c)` says neither, and is refused, as is `Ki (encrypted)`. A point is no decimal point if it also parts the groups. The header
decides an SQN's base where it can. A plan that looks like a key is taken in an export, or if the federation has it.

**Tried or weighed, and left.** Refusing every number like 1.234 would refuse latitudes, and files that nodes have stored. In a federation file only those that
end in a zero are refused, which Baton never writes.

**Cost.** A federation file with `weight: 0` must be mended before the nodes start.

**Test.** `TestANumberThatWouldBeReadAsAnotherIsRefused` in internal/model/federation, `TestAPointThatMayPartThousandsIsRefused` in internal/verify/lab/scenario,
and `TestNoRowVanishesAndNoValueIsReadAsAnother` in internal/operator/simfile.
