# Under frequent losses, k-means did not end

- **Found by:** a design review (model), and an independent tester (model) who killed a worker every 4 s.
- **Symptom:** On overloaded cores, 7 of 30 rounds ended in 180 s. On 32 machines, three preemptions made two rounds take 96 s instead of 36.
- **Cause:** Each loss discarded all partial sums and result blocks, the new owners' backups, the round of any thief outside the grid, and the lost worker's finished sums. A total did not regain its second copy, and with two groups had only two possible holders.
- **Fix:** A loss removes only that worker's sums, and under frequent losses a copy replaces them. See [the design](../exact-round-losses.md), which also has the wrong guess.
- **Cost:** One more encoded table on a worker. After two losses in two rounds, sums are sent twice.
- **Test:** `LossCostTest`, `CoverSelectorTest.findsTheBackupsThatFillAGapAmongOverlappingOnes`.
