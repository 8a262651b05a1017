# Polars could not read a TSV output with the id `a"b`

**Found by** an independent tester (model), formats, as a lead.

**Symptom.** With its default quoting, Polars 1.44.2 raised "CSV malformed" in `read_csv`, and `scan_csv(...).select(pl.len())` counted 0 of 3 rows without an error. pandas and DuckDB read the file.

**Cause.** Only a leading quote made the writer quote an id. Polars finds the ends of rows by the parity of all quotes.

**Fix.** Every id with a quote is quoted, as in RFC 4180. All three libraries read `"a""b"`. Disabling quotes in Polars is no remedy, since other ids need them.

**Cost.** A program that splits lines at the tab without removing quotes now sees them in more ids. The changelog has the step. Earlier outputs are read as before.

**Tests.** `ResultRoundTripTest.quotesAnIdThatContainsAQuote` failed before. `readsTheUnquotedIdsWithQuotesOfEarlierReleases` covers the earlier form.
