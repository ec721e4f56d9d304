# Repair: telling a backlog from a gap

## The problem

A marked account's host is often ahead of us for an innocent reason: the commits are still in its stream. A resync then would break
a chain that had no fault, and would make every consumer fetch the repository. But the protocol has no call that says how far a
stream goes, and a quiet account's lost last commit looks exactly like backlog.

Figures are from one shared 32-core Xeon VM over loopback, at load averages of 70 to 150, so times are pessimistic.

## When has the stream caught up?

Only the last option was built. The others were rejected on the cases named, each of which is now a test in `internal/repair/policy`.

| Option | Where it fails |
|---|---|
| Wait a fixed time | An hour's backlog, or a throttled host, outlasts any wait |
| Compare event times with our clock | Hosts' clocks are wrong, and a quiet host sends no times |
| A live second connection, or silence on both | A half-open connection is silent too. If the commit came before the probe, both say nothing and a healthy account is resynced |
| A live probe while our stream is busy, a replaying probe while it is idle | Chosen |

The live probe's first seq marks the end of the stream, and we wait until that is settled. The replaying probe starts just before our
own position: if the host answers a ping but has nothing newer, nothing is left. One probe serves all of a host's accounts. It opens
2 s after the host's answer, because the reference host polls its log once a second and a live reader can get older events first.

A parked commit is cheaper proof: the stream is already past the gap, so it is enough that it has moved on for 2 s more.

**A wrong guess:** at first that shortcut also waited until everything read was settled. One event that waits for the directory holds a
host's settled seq for 30 s, and an old host sends such an event after every migration. In `misbehaving-hosts` the last resync came 51 ms
after a neighbour's event was finally refused. The shortcut now accepts events that were read 2 s ago. The worst outcome is a spare `#sync`
for an account whose host sent commits out of order while the sequencer was stalled. Corrections with no parked commit (a lost status, a lost
last commit) still wait, since they have no other proof of a fault.

## What is not announced

- After a move, the new host says `deactivated` or `RepoNotFound` until the account is activated. For an hour that is not relayed.
- **A wrong guess:** a refused event marked an account that had never been relayed, and the check "repaired" it to its years-old head.
  The `fairness` scenario caught that `#sync`. Now an account with no head here is left alone if the host's rev is over 72 hours older than
  our first contact. A host that counts its revs from 1970 would then freeze if every commit were refused, so a rev that changes overrides the rule.
- A head older than ours must be seen twice, 2 s apart, and an export older than the head that the host named is an error. A cache in
  front of a host would otherwise clear the mark and leave a quiet account behind.

## Pacing

Doubling pauses make the wait after an outage as long as the outage. Here a pause is at most a quarter of the trouble's age, from
250 ms up to an hour, or a minute once a new event arrives. In the model test a stuck account costs under 120 checks in 72 hours, and one that needs
a resync after every commit gets under 100 in its first hour. An account that is waiting to try again holds no slot, only an entry in a cache
of 65,536, so stuck accounts cannot starve the rest.

A fetch's size is not known in advance. So every fetch starts in a lane of 64 slots for up to 32 MiB, and must win one of two large slots to go
on. If it cannot, it ends and queues for one: pausing it would let large repositories fill the small lane.

## Results

| Scenario | Result |
|---|---|
| `misbehaving-hosts`, 3 nodes | Checker clean; 68 resyncs from 78 exports |
| The same kinds, 812 strikes in 18 s on 6,000 accounts, 1 node | Checker clean; 276 resyncs from 326 exports |
| `refetch`, 2 GB at 6,000 commits/s of 5 KB | One `#sync` from 2 exports. Memory went from 956 to 1,034 MB and p99 was at most 74 ms in the 10 s after the gap. The run missed its latency limit in the first 5 s, while the directory was being mirrored |
| `migrations`, 10,000 unannounced | No old host's commit was delivered. 5,849 resyncs. It missed its latency limit (p99 4.1 s) on the overloaded machine |

The resyncs in `migrations` are probably the price of the fence. Each old host commits just before the move is published, so that commit can
reach the sequencer after the move and be refused. It could be kept until the new host's first commit names it as `since`. That was not built.

## Known limits

- After a stream reset, an account that the host no longer lists is not noticed: there is no index of accounts by host.
- Nothing is checked while a host's stream is down, even if its other calls work.
- 200,000 marks on one host were not run. The test has 768, three times the number that one host may have under way.
