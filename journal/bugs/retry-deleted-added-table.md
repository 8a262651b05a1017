# A retry deleted a user's table in the output

- **Found by:** independent tester (model), clients.
- **Symptom:** A repeated export without `overwrite` deleted `top-pages/part-0.parquet`.
- **Cause:** Any `part-N` file in any subdirectory counted as part of the result.
- **Fix:** A part must have Stagger's name pattern and lie in a table of the new result. On the workers, the root compares all machines' earlier tables with the result's before any publishes.
- **Test:** `OutputReplacementTest.aRetryKeepsAUsersTable`.
