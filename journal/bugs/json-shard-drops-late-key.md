# A JSON Lines shard lost its edges if a late key had another spelling

- **Found by:** an independent tester (model).
- **Symptom:** A shard starts with over 4 MiB of rows without the target list, and then has `Links` where the schema has `links`. Its edges were dropped without an error. The last release refused the shard.
- **Cause:** [Such a shard takes the schema's keys](valid-text-and-json-refused.md) if it has no unknown one, but only its first 4 MiB were checked. Later rows skipped unknown keys.
- **Fix:** While a selected column comes only from the schema, every row is checked. A key in another letter case is that column. Any other unknown key is an error that names it.
- **Cost:** One search of the column names for each key, in such shards only.
- **Test:** `JsonLinesTest.anOmittedKeyWithAnotherSpellingAfterTheSearchIsNotDropped` failed before.
