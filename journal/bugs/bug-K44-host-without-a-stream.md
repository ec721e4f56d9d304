# K44: nothing is repaired while a host's stream is down

What was left open here is settled in [told and seen](../told-and-seen.md).

**Found by** a model-run reading of the journal.

**How it shows.** A host's stream refuses connections while its other calls work. Its accounts stay behind until the stream is back.

**Tried.** Sweeps and checks ran whether or not the stream was up, and a stream that had been down for 10 s counted as caught up. On the program, a host whose stream was away for 45 s then had its five commits of that time replaced by one `#sync`. Without the change all five came.

**Why no patience helps.** A resync goes to the host's head, and so passes over its newest commits, which a stream that returns would still bring. Nothing shows that one will not return, and an offline host is promised only a delay.

**Tests.** `TestAHostWhoseStreamIsGoneForGoodIsRepaired` is expected to fail.
