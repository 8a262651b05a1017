# Valid files were refused, or refused with a false cause

- **Found by:** an independent tester (model).
- **Symptom:** Weights in quotes in JSON Lines were bad rows. For pandas' wrapped arrays the error blamed the header, and for NetworkX's attributes it advised `--columns`, which fails. A data frame with `src`, `dst` and the index `edge_id` had too many columns.
- **Cause:** Only JSON numbers were weights. The two text formats reached checks that assume columns. A named index always counted as an id.
- **Fix:** A weight of JSON Lines may be a string with a decimal number. `UnsupportedText` names both formats and a way to write them that works. A declared index is ignored if the other columns are a whole edge with named ids.
- **Cost:** None.
- **Test:** `SyntaxInIdsTest.aWeightOfJsonMayBeInQuotes`, `.anArrayThatSpansLinesIsNamed`, `.theAttributesOfNetworkXAreNamed`; `IdRulesTest.aNamedIndexBesideASourceAndATargetIsNoId`.
