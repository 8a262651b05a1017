# A list of host names became one vertex

- **Found by:** a review (model) of the journal.
- **Symptom:** `a.org<TAB>b.com|c.net` gave the vertex `b.com|c.net`, unless the first rows linked to each other.
- **Cause:** Elements had to equal a source, or to differ from one only in their numbers.
- **Fix:** A target is also a list if each element has the first punctuation of some source: a host's `.`, a URL's `:`, or none.
- **Cost:** Such targets need `--ids string` if each is one id.
- **Test:** `SyntaxInIdsTest.aListOfIdsThatDifferInLettersIsNoId`, `.anIdMayHaveASeparator`.

The first version also checked the sources, and refused the valid ids `x,y` and `http://a/x,y` of two existing tests.

**What remains:** plain words with spaces, if the first rows do not link to each other. `ann<TAB>bob eve` and `ann<TAB>blade runner` differ only in their letters, and both are read as one id.
