# W11: commands reported a success that did not happen

**Found by** model-run checks of the operator's tools and of a record against the promises.

| It showed as | Cause | Fix |
|---|---|---|
| `hosts import` added 1 host of 4, and dropped a ban | Lines that looked like comments were blanked before the table was parsed, with a closing quote in one. The lenient parser then took the rest of the file for one cell | Comments are told after parsing. A cell that opens a quote must end with it, or the import stops and names the line |
| `hosts restore` left down an account that had moved, and `explain` blamed its new host | The takedown did not say which host it went with, so the reversal listed the host's present accounts | The account's row names those hosts, and the reversal goes through the takedowns. An account that went down with two hosts needs both restored |
| Ban, import, unban: the host was gone | The import left the row marked as made by its ban | The import enrols it |
| `domains unban` of a subdomain said only "unbanned" while its parent was banned | Nothing looked | It names the ban that still holds, and fails |

A takedown from before version 5 gets a name at the upgrade: that of its row or else of the host of its last commit, if that one is banned, and else its present host. The first version forgot the row, which for L3's victims is the host that they went down with (N63). It also failed a removed host's restore at its last page, if that had none of its accounts.
So one whose host was unbanned, and which has also moved, still needs `hosts restore` of its new host, as `explain` says.

A strict parser was the simpler fix for tables, but it refuses `5" disk`, which earlier releases took.

**Cost.** Version 5. `hosts restore` reads every takedown.

**Tests.** `operator/hostlist_test.go`, `state/homes_test.go` and `test/regress/homes`. The three cases hold.
