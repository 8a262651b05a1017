# A linked or deleted table had no check of its parts

**Found by** an independent tester (model), outputs, as leads.

**Symptom.** A table that was moved and linked back passed without one of its parts. So did a glob over a deleted table, if another directory of the output had any file with a part's name.

**Cause.** The list of parts was searched only beside the table's real path, and by its real name. A renamed table was recognized by a file name alone.

**Fix.** `OutputParts.resolveDirectory` stops at a link that an output's list names as a table, unless the target is in another output. A link to a sibling is matched by identity.
A directory counts as the renamed table only if a part there has its recorded size or is compressed. On a machine without a part, the renamed table is empty, which was refused before and now counts too.

**Option not taken.** Requiring every part in the renamed table would refuse the documented way to drop an incomplete night from a glob.
A deleted table beside an exact copy of one of its parts is the same on disk as that, and still passes.

**Cost.** One `lstat` for each listed directory, and two `stat` calls for each table of an output. Not timed.

**Test.** `LinkedTableScenarioTest` failed before. In `PartialOutputsTest`, `aTableThatIsMovedAndLinkedBackNeedsItsParts`, `anUnrelatedFileWithTheNameOfAPartDoesNotHideADeletedTable` and `aHostWithoutAPartMayRenameItsEmptyTable` failed before.
