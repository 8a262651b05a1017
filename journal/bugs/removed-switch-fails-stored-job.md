# An upgrade failed an accepted job with a removed switch

**Found by** an independent tester (model), operator tools.

**Symptom.** A job of 637f048 with `--tuning max-staleness=0` was `FAILED` after the upgrade.

**Cause.** Every attempt rejected unknown names, and an accepted job cannot drop one.

**Fix.** The coordinator marks new submissions with `checks_tuning`. Only those are rejected.

**Test.** `StoredTuningTest` failed before.
