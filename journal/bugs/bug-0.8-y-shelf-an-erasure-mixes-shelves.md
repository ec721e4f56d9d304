# y-shelf/01: an erasure mixed shelves with parked commits

**Found by** a model-run check of fixes, in `y-shelf`.

**How it showed.** Four strangers filled their shelves, and an unrelated account was redacted. Another host's three parked commits became a `#sync`, in 9 of 9 runs. No release had this.

**Cause.** The erasure moved parked commits and shelves into one extent, which was later let go whole.

**Fix.** It moves them apart, as the move for room does.

**Test.** `TestAnErasureLetsNoShelfDisplaceAParkedCommit`.

**Cost.** In one of five simulated cases, set-aside commits that had been kept were let go. That was [crowded shelves](bug-0.8-x-hosts-01-a-shelf-displaces-commits.md), and the test now demands them too.

## Unlisted redaction

The same check (02) found that `cluster rulings` left out the redaction of a host with no accounts, which `accept-rulings` then applied. A question listed only each ruling's subjects, and this is the one ruling that decides something without any. It now lists `redact host` once for each such host, with or without accounts. The test is `TestAQuestionNamesTheRedactionOfAHost`.
