# Finding what a stream leaves out

## Problem

A host that omitted a quiet account's last commit was "in step" for ever. The relay listed 10 of a host's 60 accounts, since the others
never wrote. A host that ran empty for 20 s left its accounts deleted. All three need the host's list, which was read only after a reset.

## Choices

- **When.** A stored time for each host would cost 30,000 entries an hour, and a timer would start again with every restart or move. Each host's
  moment is a hash of its name within the interval, which needs no state. Only "swept once" is stored.
- **No probe unless needed.** The comparison after a reset first opens a second connection to find the end of the stream. For 30,000 hosts an hour that is
  waste: differences are read again after 2 s, and only those that remain call for the probe.
- **One read of each account.** Finding unlisted accounts walks the host's index, which doubles the leader's reads. That walk runs only if the
  host's count of accounts is above the number seen in its list.
- **Learning is apart from comparing.** At 200 lookups a second a large host takes hours, which must not delay its next comparison.
- **A listed head is only shown.** It has no root and no signature. Stored as the head, it would make the account's first commit fail to chain,
  and a listed status could hold commits back. So it has its own field, which no rule of the feed reads.
- **An empty host.** Its word is allowed to delete, but consumers purge, so a list with none of our accounts must last five minutes.
  A deletion that the stream never announced brings the next sweeps forward.

## What went wrong

The first learner looked up a whole page as it had been when read. In `real-hosts`, 4,810 of 14,810 lookups were repeats, mostly of accounts that had
written meanwhile. It now reads each hundred again just before it asks. The first limits counted pages alone, which let a node with a mirrored
directory put 50,000 accounts a second into the log. They now count accounts too.

The limits come from arithmetic: 15 M accounts an hour are 4,200 a second. No run has had that many.

## A first sweep of 100 million

A first sweep noted 3,300 accounts a second, on half a core. It made one call at a time, rested for four times as long, and put a hundred accounts into each entry. So it was bound by eleven round trips for each page.
An account costs about 37 µs of CPU from the list to the disk, so 50,000 a second need two cores, and at two pages a second for each host, 25 hosts at once.

An entry now takes a whole page, and a node has a call under way for each core, up to eight. Each still rests for four fifths of its time, so sweeps slow down when the leader does.
The leader lets one page at a time into the log, however many nodes sweep. The two changes were not measured apart.

One node with 8 threads on a busy machine, 50 equal hosts, a mirrored directory and 300 commits/s:

| Accounts | Noted a second | Live p99 in the worst 10 s, ms |
|---|---:|---:|
| 1 M, before | 7,800 | 39 |
| 300,000 | 65,000 | 99 |
| 1 M | 85,000 | 33 |
| 3 M, twice | 76,000; 78,000 | 134; 89 |

The machine's own load varied threefold between those runs, so what the sweep adds to the p99 is not known, and it may be 50 ms or more. `leaderCalls` trades one for the other.
It was not run at full traffic or on several nodes. A node still begins only 25 sweeps a second, and accounts that the directory must be asked about still go at 200.

## First sweeps give way to the feed

On [nine machines](where-the-time-goes.md#with-the-window), the first sweep of 100 M accounts took three of each voter's eight cores, through a drain and at 20,000 commits/s. A node's sweeps rested only while that node's own hosts waited for it, which says nothing of the voters.

| Option | Verdict |
|---|---|
| A fixed limit | One that suits the target's peak would make an idle relay's first backfill five times as late |
| Go by the voters' idle time | A node cannot read that in a container, and a starved machine shows idle time too |
| **The two rates, multiplied, have a limit** | Built. It needs no threshold, and changes nothing below 2,000 events a second |

This saves no work. It moves a cost that is paid once out of the hours in which the cores are needed.

## Details that left the manual

A stream can leave events out without a sign. So a *sweep* compares each host's `listRepos` with the relay's heads: at first, after the stream resets, and every `--sweep-interval`. It also finds accounts that never write, at 200 a second on each node. Once such an account is in `listRepos`, consumers are told of its gaps, statuses and identity as for any other. If a page is refused, or fails for 30 s (2 hours for a rate limit), the host is asked about each account that the relay has there, at 150 a minute, until that page works again.

## At full traffic

Half of a sweep's cost was the CBOR of accounts, and it read each twice. They are now packed, and the walk for unlisted ones reads only DIDs. The gain was not measured by itself.

With 20,000 commits/s, 1,000 hosts and one ingest node, in [the runs of a voter that catches up](catching-up.md#measured-again), once each:

| Accounts | 3 M | 10 M | 100 M |
|---|---:|---:|---:|
| Rise of the relay's count of accounts, a second | **38,000** | 57,000 | 69,000 |
| The median of the 5-s p99s, ms | 182 | 62 | 89 |

That count includes accounts whose first commit came before the sweep, which are at most 20,000 a second. In the half minute after the largest run's load had ended, it rose by 72,000 a second.
The first two shared their machine, and in the first the simulator itself was 180 ms late. No run had the same load without a sweep, so what one adds is still not known.
