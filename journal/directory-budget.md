# A budget for the directory

## The problem

A new node made 517 lookups a second, each further node added 200 for its sweeps, and no flag capped that. A second relay at the same address, with no hosts, polled once a second, and halted the first for 83 s. With lookups refused, most events were late while health flapped.

## Choices

| Question | Choice | Why not otherwise |
|---|---|---|
| Where is the cluster's budget? | At the leader, which makes nearly every request. A sweep asks it for a turn, and other voters' probes are charged to it | Shares in the heartbeats would follow the events' demand too late |
| A default cap on lookups? | None. Sweeps get what events leave of 200 a second, and at least 20 | No limit is published, and a replica with no feed needs a lookup for each event |
| Who waits? | Sweeps first. Hosts then take turns | In one line, 1,000 new accounts of one host held another's for 10 to 23 s |
| Does a 429 move the lead? | No | It did, up to once a second. That dodges a limit, and each new leader forgot the halved rate |
| An idle relay | Its gap doubles up to 100 s: 7 to 14 requests in five minutes. The stream wakes it for its own accounts | At 60 s it made up to 22. Without that wake a move was seen 55 s late |
| Health | Warns from a wait of 10 s for a lookup, until 15 s after the last | The breaker's state changes with every answer |

## After a 429

The rate is halved, and is then 2^((t/T)²) times that: slow near the rate that was refused, and quick beyond. T is 3 s for lookups, and 5 minutes for polls.

Two busy relays shared a directory that serves 500 requests in any five minutes, the second from the sixth minute on. These are 20 minutes of virtual time, with five or ten different starts:

| Rule | The longest wait | 429s |
|---|---|---|
| Halve at most every 30 s, down to a third | 13 to 17 s | 58 to 111 |
| Down to a quarter; spend the burst; repeat a lost probe; double T if it recurs | 3 to 9 s | 8 to 22 |
| And at most every 12 s | 3 to 10 s | 8 to 22 |
| **And at most every 6 s** | **3 to 5 s** | 8 to 13 |

A full window frees requests only at the rate of five minutes before. So the two must get well below that quickly, or one of them loses every race for a free turn.

An idle second relay costs the first nothing: no 429, and 0.84 s. With `--plc-export-rate 0.75` each, both have 1.6 s and no 429.

**Missed.** Two busy relays with default flags that start together use 500 requests in 160 s, and get no sign before that. By arithmetic both then stop for 140 s. Only a start at half the rate could prevent it, which would double every new relay's wait. A halved rate is also forgotten at an election.

## What was checked

Three nodes with `--plc-lookup-rate 60` and 30,000 unknown accounts make 600 lookups in their busiest ten seconds, within 20 (`regress/directory/budget_test.go`). A node with a rate of 400, among 46 M accounts at 350 commits/s, made 3,666 in its busiest ten, in one run of 20 s on a busy machine.
