# The fence opens only on proof (K17, R134)

## The problem

A stream that has stalled still answers pings, so an old host was relayed until the next poll, 2 s later. [Polls alone](bugs/bug-W7-old-host-after-move.md) had missed P4 for the first 10 to 15 s of `large-host`, left the import nothing, and stopped at any 429.

## What proves a round trip

A poll that began after the event. Or a streamed operation that was made after it, since the stream is in order and all that had been published by then came first.

That needs the directory's clock, and only an upper bound on it. The `Date` of an answer gives one, to a second. Each next request leaves as the middle of the bounds reaches a whole second, so six readings narrow them to about a round trip. They widen by 0.05% of the time that passes. An operation that is dated beyond the bound shows that a proxy's clock writes the header, and the stream then proves nothing for ten minutes. A smaller difference than the stream's own delay goes unseen.

Bounding the clock by the operations themselves was rejected: that needs a limit on how late the directory publishes, which is the thing in doubt.

## Pace

| Use | Requests in 5 minutes |
|---|---|
| Polls 800 ms apart, or every 2 s while the stream serves | At most 375 |
| The import, from what is left of 1.45 a second | 60, or up to 285 beside a busy stream |
| 250 ms apart for 1.2 s after an election or a change of members | About 4 more each time |
| Early, if an event would grow older than 900 ms | 12, and then one in 5 s: under 430 with the first row |

Voters may share an address, so the import no longer spends the burst, and a failover's is small. A directory without a stream used to pass for unlimited (R134). Now only `--plc-unlimited` says so.

A batch waits for a poll after its *newest* event. So an event that a lookup had held up waited up to 800 ms on top of that, and `faults/zones`, whose accounts are all new, once took 2.18 s on loaded cores with no fault. A batch now also gives the age of its oldest event, which brings the poll forward. Only a unit test shows the gain: under 1 s for an event that was held up for 600 ms, where the gap would make it 1.4.

## Ingest: the wrong guess

The guess was that the window grows too slowly, and that was a third of it. Figures are from `large-host-public`, one run each, on three cores shared with the simulator on a heavily loaded machine.

| Change | Worst p99 |
|---|---|
| Bytes at the fence do not count in the window. Batches are 20 ms apart, and 128 may wait: 64 at 4 ms covered only a third of the gap | 3.0 s and 2.9 s, for the first 10 to 20 s |
| The budget lets consumers take 700 ms over a burst, where it aimed at a delay of 90 ms | 0.86 s from the first second |

A host whose size is not yet known lives on the budget. Each poll let 25 MB out at once, the consumer was 80 ms behind for a moment, and the budget fell to 15 to 50 MB/s.
In the model of `flow`, a backlog behind links of 50 MB/s went at 32 MB/s before that change and 40 after.

`faults/failover` had a worst p99 of 1.34 s, and `directory-stream` 0.83 s with no excuse for the stall. On virtual time the slowest commit through six power cuts took 1.47 s.

## Costs, and a miss

- The median is about 270 to 500 ms, from 20.
- A node has at most 48 MB on its way, so under paced polls it drains at most 60 MB/s. [That has since been mended](paced-backlogs.md).
- An event can wait 800 ms and then meet a fault. A consumer that tries two dead edges of a lost zone in turn, for 600 ms each, got 2.07 to 2.10 s in `TestNineNodesLoseZones`, while the first receipt stayed at 0.9 s. Polls 690 ms apart would just pass, and leave no request for anything else. That was not done: a consumer is to try an edge of another zone next.
- A directory that is restored under a stream that stays open can hide a change until the next check. If the lead moves in those 2 s, the change is read but the loss is not noticed.

It removed the pings and their five durations and flags, about 90 lines, and added 90 for the clock.

**Tests.** `directory/stream_test.go`, the three of paced polls in `flow`, and `TestWithinThePublicLimitEveryCommitTakesUnderTwoSecondsThroughFailovers`.

## A model-run review

Reading found no way through the fence. With 6,000 commits/s, one run each on a heavily loaded machine of 32 cores, the worst 10 s had a p99 of 0.85 s in `large-host-public`, from its first second, and 1.22 s in `large-host-failover`.

**The eight tests of pongs.** Their replacements are stricter on P3: no operation may be missed in a stall, where 2 s were allowed, and the checker's excuse is gone. They are looser only on time, by the gap between polls. That a stream serves again after a stall was no longer tested, and now is.

**`--plc-unlimited`** went to `bench`, to scenarios whose limits are 100 to 1,500 ms, and to `fence`, with no limit, load or seed changed. `fence` has only the default 2 s, but it measures a directory 20 and 100 ms away, which polls 800 ms apart would hide. Nothing in `faults/` has the flag. The nodes of `test/harness` have it by default, as their directory without a stream used to imply.
