# An error suggested two dates as the ids

**Found by** an independent tester (model), inputs, on the fix of [edges-misread.md](edges-misread.md).

**Symptom.** The header `payer,payee,fromdate,todate` needs `--columns`, and the error suggested `fromdate,todate`. Users copy such an example.

**Cause.** Any two names that differ only in a direction counted as the ids.

**Fix.** They count only among at most three columns, where they decide the order.

**Test.** `MisreadTextTest.suggestsNoDirectedPairAmongOtherPossibleIds`.
