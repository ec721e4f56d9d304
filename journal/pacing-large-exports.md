# Pacing large exports

A rehearsal of the bad day fetched 74 GB of exports, where its one huge repository had 500 MB. The first guess was that this one was fetched again and again. But there were 494 exports and 494 resyncs, and only two accounts had more than one.
The run had two greedy hosts that wrote records of 1 MB as fast as they could, and for the first time were let overrun their replay windows. Each overrun is a gap in a repository of many gigabytes.

An export's records are hashed and not kept, so this costs no disk. But nothing limited the rate, and any host can make such a gap at will.

| Option | |
|---|---|
| Lower the largest export from 32 GiB | A host can repeat a smaller one, and an honest large account would lose its check |
| A flat rate | An honest 2 GB repository would take a minute, though that is rare and harmless |
| A burst of 4 GiB for each node, then 32 MiB/s, for large exports only | Chosen. That is about the peak of live traffic, and small resyncs never wait behind it |

## Exports that nothing could use

Later bad days still fetched 29 and 42 GB from two such accounts. An entry's copy holds the commits that pass during its download, in at most 64 MiB for the node.
By reading, and as staged: an account that writes more than that loses its copy, the download goes on to its end for nothing, and the next begins 1, 2 or 4 s later. The bad day's own fetches were not traced one by one.

**No export is fetched for a copy that cannot last.** A download ends when its copy is dropped. The next begins only once a copy has lived with no download, for twice as long as the last one did, and a minute at most.
An account whose copy never outgrew the memory meets neither rule, and the whole feed's `#sync` waits for neither.

| Option | |
|---|---|
| A smaller allowance for each host, or one that the log keeps | It still pays for useless downloads, and an honest large account waits behind them |
| Keep the passing commits on disk | The entry would end, but a host could fill the disk at its own rate |
| Only end the download | A fast host sends gigabytes before the copy is full |

In `TestAnAccountThatOutwritesItsExportIsFetchedAgainOnlyOnceItHasSlowedDown` an account writes 1 MB/s for 100 s, and an export takes 30 s. Three downloads began in that time before. Now one does, and is cut. The records come once the account has stopped.

On the real clock, one node with `--memory 1GiB` read an account that wrote 30 MB/s for 45 s, with a replay window of 32 MiB, and was killed for 4 s. One run each, on four cores of a busy machine, both clean: 3,482 MB in four fetches before, and 1,319 MB in three after. Their gaps did not fall alike.

**The wrong guess,** found by a second reading: that the next download takes as long as the last. After one that hung, an account that went on writing 0.7 MB/s was not fetched again in 10 minutes, though its export now took no time: no copy could last for the minute.
So the rule ends two minutes after the download. The pauses between attempts double up to an hour, and each such download is still cut. See `TestAnAccountThatOnceOutwroteItsExportGetsItsRecordsThoughItWritesOn`.
It first ended once those pauses had grown to a minute. But a new cause begins them again, so an account that also deactivated and returned every 90 s was never fetched.

## What is left

- The bad day has not been run with this.
- Each new gap still costs its resync one export, within the host's 32 GiB. That allowance, and the memory of an outgrown copy, are each node's own, and begin again at a start.
