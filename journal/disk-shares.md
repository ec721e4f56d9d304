# Shares of the disk

## The problem

The [first rule](strangers.md#disk) limited no host until four fifths of the room were gone. A review found three faults in it.
One host at 300 MB/s took those four fifths, and the largest honest host was then delayed. A disk of 300 MB was full before the leader's limit arrived.
And a full store could not write a segment, so a redaction could not free it.

## The options

| Option | Outcome |
|---|---|
| A host may store as much as is free | Not built. One flood takes half, and a relay of one honest host can never use more than half of its disk |
| A host's rate may be the free room over the retention | Not built. It stops a drain, and every run on a disk that would not hold 72 hours |
| A host's bytes of the last 32nd of the retention may be a quarter of what is free | Stops a burst at a fifth. But a flood that lasts ends at the same rate as the others, with no room left for them |
| The same, with a 32nd of all its stored bytes added | Chosen. In the model, ten hosts that fill 70% are never delayed beside an endless flood, which gets 26% |
| Also keep free what the small hosts will need at their present rates | Not built. A burst of 2% of the disk would then claim 64%, and stop a large honest host for hours |

The limit always applies, so a node knows it before a flood begins. Many floods at once are each within it while the figure for the free room is 300 ms old.
So each node subtracts what it has written, and returns to the leader's figure over 2 s. In the model ten floods left 59 of 300 MB, and 35 MB with 1 s.
A node does not see the other nodes' writes in that time.

An event costs one atomic addition, as before, and two more loads. The conversion between frames and compressed bytes is gone: frames count whole, and with an archive the time that segments stay on the stores replaces the retention.

Live writes now leave an eighth of a store's room, up to 1 GiB. A segment is at most a quarter of that, and may take at most half of what is unused, so a smaller one, as a redaction makes, always fits.
Full stores are given segments when too few others have room.

## What was wrong on the way

- Events that wait for the directory were not counted as on their way. Under a directory with no change feed, a flood took 48% of the disk in one run of the test.
- The first model started the endless flood on an empty disk, and failed. It still does: with 70 hosts that need 70% in all, a flood that nobody bans has 48% after 6 hours and 69% after 24.
  The disk is full after about 31 hours, and the others wait until events expire. Health warns from the first seconds, and a redaction frees the room.
  To the rule such a flood is one large honest host. Telling them apart needs each host's bytes by the hour, and a promise of room to the others.

## Details that left the manual

A host may fill about a fifth of the stores' free room in a burst, and two thirds of the disk if it writes steadily. Until the stores hold a whole window, a host that keeps more than that fifth must also leave free what the smaller hosts will still need at their present rate. So a flood that lasts waits, and they go on.

A store keeps an eighth of its room, up to 1 GiB, for rewriting, so a full one can free itself. As the disk fills it holds a quarter of that in the file `extents/workspace`, against other programs. The feed also waits while most voters have under 256 MiB free, or a quarter of a smaller disk. A data disk needs at least 200 MB, and `--max-disk` 16 MiB. A store passes a smaller limit, or one that is below what it holds, by what it needs to rewrite.

## Figures

At a68f3f3, one run each. The node had `--memory 1GiB` and shared 3 cores with the simulator, on a machine with a load average of about 30.

| Scenario | Flood | Disk | It took | Healthy hosts' worst 10 s p99 | Peak memory |
|---|---|---|---|---|---|
| `large-records` | 300 MB/s for 15 s | 1 GB | 179 MB | 99 ms | 439 MB |
| `small-disk` | 300 MB/s for 5 s | 300 MB | 53 MB | 34 ms | 321 MB |

`large-records-many`, with ten floods, gave 544 ms and then 54 ms. In the first run's bad second a separate process's syncs took 150 to 250 ms each, so the machine's shared disk had stalled.
