# Bug 282: damaged SIM files were imported

**Found by** a model that tested the clients and connectors.

| how it showed | cause | fix |
|---|---|---|
| A file that was cut in its last row made a barred, prepaid SIM open and postpaid, with half of its number. | A row may lack its last cells. | The last row may not lack both a line end and cells that matter. |
| A row that began with `#2` vanished if its keys were damaged. | Only a whole key told a row from a comment. | So does an IMSI in its column. |
| Keys under `Transport_key: 0A` or `TK01` were stored. | Only a plain number or a long key counted. | These count too. The columns' notes were [bug 277](bug-277-encrypted-keys-read-as-plain.md). |
| `5,000` before an empty last cell was a balance of 5. | Spare cells pass if they are empty. | Not if the balance and the next cell read as thousands. |
| `balance_bytes (MB)` was read as bytes. | A column's note was dropped. | Another unit is refused. |
| srsRAN's row behind a quoted or indented `#` was created. | Only a line's first byte was looked at. | The first cell is. |

**Left.** A file that is cut between two rows, or within the last cell of one, looks whole: the format has no end mark, and many writers leave out the last line end. A short row in the middle stays allowed, since spreadsheets write them. One page of Magma's list is imported as it is, since pages may be imported one by one.

**Cost.** A file written by hand whose last row is short needs a line end.

**Test.** `TestNoRowVanishesAndNoValueIsReadAsAnother`.

**Open.** A model that read this fix and that of 277 found that `K (AES-128)`, `Ki (decrypted with transport key)` and an empty `op_type` beside `opc` are refused, though they are sound. A line `* Transport_key: 001` in the middle of a joined file is accepted, and so is an unquoted `5,000` whose `000` lands in another column.
