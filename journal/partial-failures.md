# Failures that heartbeats do not show

## The problem

The project's fault scenarios cut a node off from all its peers, or not at all, and never moved a clock. A second checker, which shares no code with
the relay or the simulator's checker, ran real processes in network namespaces at 2,000 to 4,000 commits/s of 5 KB. It dropped packets on single
links, dropped unsynced writes on ext4, filled disks, shifted clocks, and compared API answers with the feed.

All figures are from one 32-core VM that other work shared (load average 40 to 150), so latencies are pessimistic. Each is one run, or the range of two or three.

## A clock that is set back

Every rev then looks as if it were from the future. A lone node set back an hour for 5 s lost commits and resynced 3,649 faultless accounts. In a cluster
the bad clock is noticed within a heartbeat, and two such jumps still resynced 108.

- **Hold a future commit until its time.** One host with a wrong clock would then pin memory and its cursor. Not built.
- **Ask the directory for the time.** It would also cover a node that starts with a slow clock, but verification would have to wait for the answer. Not built.
- **Chosen: a rev must be ahead of both the wall clock and the start time plus the monotonic clock.** No account was resynced afterwards. A lone node that
  *starts* with a slow clock still refuses commits, and one that started with a fast clock is lenient until it restarts.

`clock_jump` moves the clock in a build with an overlay of `time.Now`. A hook in the relay would have missed every call that did not use it.

## A node that is up, but cannot work

An ingest node that lost its link to the outside, or to the stores, went on answering heartbeats and kept its hosts for as long as the cut lasted (p99 of 6 s for a 6 s cut).

- **Move any host that cannot be reached.** Most such hosts are dead, and would circle for ever. Not built.
- **Chosen: the node says that it is stranded.** That is when no host is heard and the directory cannot be dialled, or when one batch waits while the head moves.
  The directory gets a bare TCP dial, so a slow one strands nobody. If every node is stranded, hosts stay where they are.

Without the outside, p99 fell to 0.5 to 0.6 s for a follower and 2.3 to 4.9 s for the leader. Without the stores it is 4.1 to 5.3 s: a node that has nearly all hosts sees the head move too seldom. Both were mended later (`failover.md`).

## Replays that waited for credit

An event that waits for the directory holds its host's cursor for up to 30 s. After any move of that host, those seconds are read again. They counted as backlog,
and the same failure had just made an edge lag, which cuts the credit to its floor. Live events waited behind them: 5 s at 2,000 commits/s, and 10 s at 4,000.
The first guess was that the edge was slow. Latency by second showed that the delay began with a rebalance, and struck only some hosts.

- **Exempt everything under 40 s old.** That would also uncap the drain after a short outage. Not built.
- **Chosen: the sequencer keeps each host's furthest claim**, and a new reader needs no credit up to there.

The replays were still read, verified and stored, which took a failover or a drain to a p99 of 2.0 to 3.1 s. They are now skipped (`failover.md`).
With the machine saturated (load average 148), a starved node was declared down again and again, each move repeated
that work, and p99 reached 43 s. Nothing was lost.

## Old answers

A leader that had been paused or cut off answered `getRepoStatus` and `getLatestCommit` from its own state, without commits that consumers already had: up to 3 in 6,000 answers.
It would have left out an acknowledged takedown too. Queries now pass a Raft barrier, which costs a round trip to a quorum. A lease would be free, but a paused process cannot tell that its lease has ended without trusting its clock.
