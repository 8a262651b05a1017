# An unreadable manifest was ignored

- **Found by:** an independent tester (model), services.
- **Symptom:** A job completed on three of four shards if the manifest had mode 0600, linked out of the allowed roots, or got a 403.
- **Cause:** "Not visible" was taken for "absent".
- **Fix:** A manifest exists if the listing has its name, and reading it must then succeed. After a 403 for HEAD, `S3Objects.findObject` asks the listing for the key.
- **Cost:** None measured.
- **Test:** `ShardListingScenarioTest.anUnreadableManifestFailsTheJob`, `S3ListingTest.refusesAForbiddenManifest`.

Treating every 403 as an error was rejected: policies that limit listing to a prefix answer 403 for absent keys too.
