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

## What a second reading found

A model that read this fix and that of 277 found the first four of these. The last is the same mistake as the first.

| how it showed | cause | fix |
|---|---|---|
| `* Transport_key: 001` in the middle of a joined file was passed over, and the encrypted keys below it were stored. | Only lines above the header were searched. Below it, that line is a comment. | Every line that is no row is judged in one place, `judgeNoRow`. |
| `5,000` was a balance of 5, with a note, a plan or an SQN of `000`. | Only a row with spare cells was suspected, and a row may lack its last cells. | A balance or a decimal SQN that reads as thousands with the next cell is refused, whatever the count of cells. |
| `K (AES-128)` and `Ki (decrypted with transport key)` were refused. `Ki (not decrypted)` was taken. | Any mention of a cipher counted, and "decrypted" meant nothing. | Milenage's own kind of key and a finished decryption are plain. A mode, another key length or a decryption still to do is not. |
| An empty `op_type` beside `opc` was refused. | That column overrode the name, also when it said nothing. | The name holds then. In srsRAN's files `OP` names both, so those still need the type. |
| A second header behind a `#`, with the keys in another order, was passed over. | The first header may begin with `#`, but a later one was a comment. | It is refused unless it means the same. |

**Weighed, and left.** To suspect `5,000` only if other rows are short would pass a file of one row. A bare `Ki (AES)` can mean either, so it stays refused, and the message says to drop the note if the keys are plain.

**Cost.** A true balance of 1 to 999 bytes before a cell of three digits must be written with a leading zero. The message says so.

**Test.** Those in `internal/operator/simfile/notes_test.go`.
