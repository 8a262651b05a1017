# Old losses kept backups frequent

- **Found by:** a review (model) of the design.
- **Symptom:** After four losses without notice, every dense task sent a backup until the attempt ended.
- **Cause:** The count of losses never decreased.
- **Fix:** A loss counts half as much after every 16 rounds, and the losses of one round count once.
- **Cost:** After a quiet period, a takeover starts from older values again.
- **Test:** `RepeatedLossTest.backupsBecomeRareOnceTheLossesEnd`.

[The design entry](../graph-loss-cost.md) has the measurements and the wrong guesses.
