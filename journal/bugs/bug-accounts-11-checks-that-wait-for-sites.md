# accounts/11: 256 `did:web`s whose sites were down stopped all repairs on their host

**Found by** a model-run check of accounts.

**How it showed.** 300 such accounts posted once. A gap of another account on the same healthy host was still open after 140 s.

**Cause.** A host has 256 jobs, and a check kept its own while it waited, here for events that could not be judged.

**Fix.** Where jobs are short, a check that only waits is *suspended* (`repair/suspended.go`). It gives up its job and goroutine, and keeps its answer and its question to the stream. The round of the marks resumes it once it has something to do. Ending such a check was rejected: the next would ask the host again, and begin its wait anew.

**Elsewhere.** The same covers the waits for a stalled stream, and for [a status to stand](bug-accounts-13-many-lost-statuses.md). A check that has fetched an export and then waits still keeps its job.

**Cost.** A node keeps up to 16,384 suspended checks, and a host 8,192. Beyond that they wait in their jobs, as before.

**Test.** `TestChecksThatWaitForSitesHoldUpNoOther` fails without the fix.
