# Four kinds of missing parts passed the check

**Found by** an independent tester (model), outputs, in the fix of [output-lacks-a-part.md](output-lacks-a-part.md).

| Trigger | Rows read | Cause |
|---|---|---|
| A gzipped part was deleted, and the input was `*.gz` | 65,235 of 98,085 | The glob was matched only against the uncompressed names. |
| A table below `runs/*/components` was deleted | 98,085 of 196,170 | The list was read only for tables that exist. |
| An uploaded copy had an empty table | 98,085 of 196,170 | The client checked only directories with a file. |
| A copied part had zero bytes | 65,235 of 98,085 | The list had no sizes. |

**Fix.** Workers and the client pass every directory that the listing enters to one comparison, `OutputParts.compareDirectory`. The output's own directory accounts for its deleted tables.
A part is selected if the glob matches its name with or without a compression suffix. `*.gz` still excludes a part that exists uncompressed.
The list has each part's size. A shorter file counts as missing.

**Failed attempt.** Refusing every absent table broke `aJobRefusesAPartlyReplacedOutputAmongSeveral`, which renames a table to exclude it from a glob. A part in a renamed table is therefore not missing.

**Option not taken.** Requiring the exact size would also refuse appended rows, which no interrupted copy produces.

**Cost.** A third field in `_GENERATION_PARTS`, one `stat` per part at the export and in a listing that enters the output, and one more read of the list per output. Speed was not measured.
A part that was shortened on purpose needs a `_MANIFEST`. To drop a night from `runs/*/components`, delete its whole output or rename the table.

**Not covered.** An input that names a single file is not compared with the list, and neither is a renamed table. Damage that does not shorten a part is not detected.

**Test.** In `OutputAsInputScenarioTest`, these failed before: `aGlobOfCompressedPartsRefusesOnlyADeletedPart`, `aJobRefusesATableThatNoHostHas`, `anUploadRefusesAnEmptyOrDeletedTable` and `aJobRefusesATruncatedPart`.
