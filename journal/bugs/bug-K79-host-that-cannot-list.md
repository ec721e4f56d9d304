# K79: a lost last commit was never found at a host that cannot list

**Found by** a model-run reading of the manual's caveats.

**How it showed.** At a host that refuses `listRepos`, an account whose last commit the stream had left out stayed behind until it wrote again.

**Cause.** A sweep had only the list to go by.

**Fix.** The sweep then asks about each account that the relay has at that host, and compares the answers as it would a page. [Q22](bug-Q22-lists-that-fail.md) says when it begins and ends.
Marking them all was rejected: each mark is a write to the log, and stays for good if the host answers nothing.

**Cost.** Five requests a second to such a host, for 0.4 s an account in each sweep.

**What remains.** Nothing shows an account of that host which the relay has never heard of.

**Tests.** `TestAHostThatCannotListIsAskedAboutEachAccount`.
