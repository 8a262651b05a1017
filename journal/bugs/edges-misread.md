# Valid edges were reversed or had altered ids

## Symptom

An independent tester (model), inputs, found that three inputs gave wrong ranks: a pandas frame with the index `src` as Parquet and as CSV without a
header; Python tuples with `\xa0` in their ids; and the header `dstaddr,srcaddr`.

## Cause

Text without a header took the stored order of Parquet, where pandas puts the index last. Only escaped quotes and backslashes were decoded. A
direction was recognized only as a separate word, or before a listed noun.

## Fix

The first input is an error that names `--column-names`, since pandas writes the index first in text and a conversion of the Parquet file writes it
last. `StringEscape` decodes the escapes of Python 3 and JSON. Two names that differ only in their direction decide the order.

## Options not taken

A longer list of nouns would miss the next one. Any name that starts with `to` or `src` would match `total`.

## Cost

None measured.

## Test

`ParquetDefectTest.rejectsTextWithoutAHeaderBesideAStoredIndex`; `MisreadTextTest.decodesTheEscapesOfPythonAndJsonInTuples` and
`ordersNamesThatDifferOnlyInTheirDirection`.
