# Losses and exclusions restarted an import that had every file

- **Found by:** a developer (model), on 472 and 495 separate machines with two copies of each file.
- **Symptom:** Restarts with "no worker can read a split of the input" or "a worker was lost before the input was listed", and then a wait for absent workers that were up.

| Cause | Fix | Test |
|---|---|---|
| A split crossed into the next file, whose second copy was on another host. Only one host could read it. | A split has files of one set of hosts. | `SplitTableTest` |
| Any loss before the first phase restarted the stage. | Only a loss in a subtree whose listing the root still awaits does, or one before a second pass. | `ImportFaultsTest.aDeathAfterTheWorkersListingHasArrivedRestartsNothing` |
| The leader excluded both holders of a file. | The listing's checkpoint names the sets of holders, and the leader keeps a host of each. | `ShardCutScenarioTest` |

- **Cost:** A checkpoint grows by 12 bytes for each distinct pair of holders, up to 10,000 sets. A degraded worker stays if it is a file's last holder.
- **Wrong guess:** that the first message meant two excluded holders. Both restarts came 3.3 s after the first exclusion, which is the timeout for one split.

A cut that stays silent on every route still removes its side, whatever files that holds. Workers that were excluded before the listing still cost one listing if they alone hold a file.
