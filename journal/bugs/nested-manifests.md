# A manifest below the input's root was ignored

- **Found by:** an independent tester (model), inputs.
- **Symptom:** `links` and `links/day=*/part-*` completed although `links/day=1/_MANIFEST` listed a missing file.
- **Cause:** Only the name `ROOT/_MANIFEST` was examined.
- **Fix:** The listing reports every manifest that it passes. Without one in the root, each is compared with the merged files below its directory.
- **Cost:** Hosts send the text of nested manifests to the root. Speed was not measured.
- **Test:** `ShardListingScenarioTest.aManifestOfASubdirectoryCoversTheShardsOfAllHosts`, and `FileAccessTest.aManifestOfASubdirectoryMustMatchItsFiles` for uploads.

Nested manifests do not prove the input complete, even if they cover every listed file: an absent machine may have a whole other subdirectory.
