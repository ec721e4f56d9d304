# N81 and N83: the rule against gateways' pages refused good uploads, and let plain text through

**Found by** a model-run check of the fix for [N46](bug-N46-success-that-is-not-the-buckets.md), which caused the first.

**How it showed.** A bucket that gave its empty answer to a PUT the type `text/html`, as Google is reported to, took no upload. A page in plain text still passed for an empty listing, and ended an erasure.

**Cause.** The rule went by what a page looks like, and not by what the answer must be.

**Fix.** A listing, or the setting for versions, must be XML with a root of S3's. A 200 to a delete may also be empty. Uploads and reads are not judged here, since their bytes are checked.

**Cost.** Each listing is parsed twice. Nothing was run against Google.

**Tests.** `TestServersThatRefuseExtras` (outside/bucket), whose fake now sends that type, and `TestASuccessThatIsNotTheBucketsCountsForNothing` (outside/archive).
