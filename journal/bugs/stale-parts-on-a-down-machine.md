# A machine that is down keeps its parts of a replaced output

- **Found by:** review of the documents (model). docs/guarantees.md said that `--overwrite` leaves no earlier file, and docs/formats.md that such a machine keeps them.
- **Symptom:** a reader that ignores `_GENERATION` and reads that machine before its worker returns mixes two results.
- **No fix is possible** within the promises. Nothing can change the disk of a machine that runs no worker. The only alternative is to refuse the export until every machine is back, so that one lost machine blocks a path for good.
  The earlier parts stand beside their own `job.json` and a lower `_GENERATION`, which the manual tells readers to compare. The worker deletes them when it returns.
- **Test:** `AbsentHostScenarioTest.anOutputIsReplacedWithoutAHostThatDeletesItsStalePartsOnReturn`.
