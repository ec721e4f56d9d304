# Outages that page, and secrets that reload

With 90% of the traffic cut off for four minutes, health was `ok` and no rule was pending. An expired certificate, a proxy that was not trusted and one voter that gave up P3 showed nowhere, and SIGHUP killed a node.

| Subject | Choice | Why not otherwise |
|---|---|---|
| An outage of hosts | A quarter of the accounts on hosts that are offline or throttled. Health needs two counts 10 s apart, and the rule two minutes | A share of hosts says nothing, since a few have nearly all accounts and thousands are dead. A fall in events needs a baseline. Dormant hosts count, or the alert would end after an hour of outage. A host at its limit of accounts does not, since its others flow |
| Failing replays | The streams that end as `Unreadable`, for three minutes | A bucket that is down harms nobody until someone replays, and has its own warning |
| A certificate | Health warns in the last two weeks, or the last sixth of its life. A rule pages at 12 hours | With two weeks alone, one that lives six days would always warn |
| `X-Forwarded-For` | Only from a private peer | Any stranger could raise the warning. Behind a mapped port one still can, so the text says when not to trust the address |
| A short password | Only in the log | Health is public |
| A new cluster secret | Every connection is made again | One that had proved the old secret would outlast it, and a wrong file would show only at the next fault |
| An operator's change | Logged at every level | |
| The dashboard's rate | The mean of 10 s, in the page | The feed moves in steps, so 2 s of a steady 500 showed 388 to 593. The API keeps the exact samples |

`make demo` now starts a node again 30 s after someone has ended it. The first try still ended as an invalid run: the simulator's hosts allowed for an overlap of one seq, and the relay resumes with three.

**Not done.** systemd copies credentials at a start, so in the shipped unit SIGHUP reloads only a certificate. The dashboard shows a present rate only for the ten busiest hosts, and a consumer that was cut off is only in the log.

These add about 430 lines to the relay.
