# Pacing large exports

A rehearsal of the bad day fetched 74 GB of exports, where its one huge repository had 500 MB. The first guess was that this one was fetched again and again. But there were 494 exports and 494 resyncs, and only two accounts had more than one.
The run had two greedy hosts that wrote records of 1 MB as fast as they could, and for the first time were let overrun their replay windows. Each overrun is a gap in a repository of many gigabytes.

An export's records are hashed and not kept, so this costs no disk. But nothing limited the rate, and any host can make such a gap at will.

| Option | |
|---|---|
| Lower the largest export from 32 GiB | A host can repeat a smaller one, and an honest large account would lose its check |
| A flat rate | An honest 2 GB repository would take a minute, though that is rare and harmless |
| A burst of 4 GiB for each node, then 32 MiB/s, for large exports only | Chosen. That is about the peak of live traffic, and small resyncs never wait behind it |
