# A command reports only what it has done

Each command, and each action of the dashboard, was read beside what its route does.

| It said | What had happened | Now |
|---|---|---|
| `backup`: "saved" | A link or a pipe was replaced, or a file was named `-` | It follows links, also to a file that does not exist yet, streams to `-`, and refuses other special files |
| `hosts add`: "crawling" | The host was listed, and a relay stayed offline | "added". It asks the host first, refuses a relay, and warns of one that does not answer in 3 s |
| `hosts import`: limits and cursors | Default and domain limits, consumer bans, redactions and a closed crawl were left out. Known hosts kept their own | It names all that |
| `consumers ban`: "banned" | Backfills went on. Behind an untrusted proxy, so did the feed | It covers backfills, and warns if no consumer is listed at the address |
| "unbanned", "restored" | There was no such ban or takedown, or a narrower ban stayed | It says so, and still exits with 0, since a reversal may be repeated until it is saved |
| The dashboard: "Took down" | The bucket lacked the change | It shows `unsaved`, and any warning stays until the next click |
| The dashboard: "Redacted" | The erasure had only begun | It says so |
| The dashboard: "has not seen it" | Any request had failed | Only for `RepoNotFound` |
| A rate of `0,500` | 500 was stored | A comma in a rate is refused. In a count it must group thousands |

**Not done.** Only the command and the dashboard ask a host before they add it, since a script or a sibling relay may add thousands. The import could copy what it names, but would have to tell the two kinds of relay apart by their failures. A ban does not cut a download that has begun, and the relay does not notice an untrusted proxy by its header.

The tests are `internal/operator/reports_test.go` and `test/interop/dashboard_reports_test.go`. All twelve failed on the earlier code.
