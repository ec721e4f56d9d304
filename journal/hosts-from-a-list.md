# Hosts from another relay's list

A new host calls `requestCrawl` at the well-known relays only, so a relay that began with `hosts import` never heard of it. With `--hosts-from`, the leader reads one relay's `listHosts` every five minutes.

| Question | Choice | Why not otherwise |
|---|---|---|
| Who reads the list | The leader | A timer that runs `hosts import` asks no host first, and brings back what an operator has removed |
| How a removal is known | From the rulings, which the leader reads once and then follows | The table forgets a host that is removed before its first event, and a restore loses its rows. A new field would miss the removals of version 7 |
| The rate | That of `requestCrawl`, in a limit of its own | In a shared one, a first list of 6,600 would keep the hosts of moved accounts waiting for two hours |
| Where a host is read from | As `hosts import` does | I first went by the listed count of accounts. A test showed that a live cursor tells quiet hosts from busy ones already |
| The other relay's bans | Passed over, and not copied | They are that operator's decisions |

It adds 198 lines to the relay. The tests are in `test/regress/hosts/listed_test.go`.
