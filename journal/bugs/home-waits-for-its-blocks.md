# All workers waited while one copied its blocks

- **Found by:** a trace of 32 machines.
- **Symptom:** PageRank took 31 rounds instead of 16. A slowed machine opened its last unit 30 s after the start.
- **Cause:** It opened 39 units at the pace of a transfer, so it probably lacked their blocks. Units moved only for compute time.
- **Fix:** A worker that has waited a second for blocks offers those units to their other holders.
- **Cost:** Units that return need a second index.
- **Test:** `MissingBlockTest.standbysRunTheUnitsWhoseHomeLacksTheirBlocks`.

It was not repeated on separate machines.
