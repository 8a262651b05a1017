# A warm start whose `ranks` is a link was refused

**Found by** an independent tester (model), clients, as a lead.

**Symptom.** From a client without a copy, an output with `ranks -> moved` gave "is empty: it has no files".

**Cause.** A listing keeps the name without links, and `HostLister` then dropped every file outside `ranks`.

**Fix.** It also keeps the files in the link's target.

**Cost.** Two more path resolutions on each host.

**Test.** `OutputAsInputScenarioTest.aWarmStartFollowsALinkToItsRanks` failed before for a target within the output. A target outside it always worked.

**Two more refusals**, from a tester's lead: `ranks -> .hidden` gave "the hidden file is not committed", and with `--rounds` a link on only one host gave "table moved does not exist on hosts".
The first fix listed the whole output and then filtered it. Now a host lists only `ranks`, and a table keeps its name in the output whatever its link's target is.
The same test with a hidden target, and `aWarmStartWithRoundsFollowsALinkThatOnlyOneHostHas`, failed with those messages before.
