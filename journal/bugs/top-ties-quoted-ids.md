# `--top` ordered equal ranks by the quoted line

- **Found by:** an independent tester (model).
- **Symptom:** `zoo 12" record` came before `apple`, and displaced `banana` from `--top 3`.
- **Cause:** The comparator used the encoded line, which starts with a quote for such an id. The tab after an id also sorted after control characters within a longer one.
- **Fix:** `TsvWriter.compareLinesById` compares the ids' own bytes.
- **Cost:** A tie with a quoted id decodes both ids. Not measured.
- **Test:** `TopRowsTest.equalValuesAreOrderedByTheUnquotedId`.
