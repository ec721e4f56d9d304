# Buckets that every node can read

## The window moved before its readers could follow

One store with `--archive` uploaded everything, and the copies left the stores. Edges without the flag closed replays with 1011 and stayed green.

Each store and edge now reads the prefix's marker every 5 s, and states the id that it found in its heartbeat.

| Question | Options | Chosen |
|---|---|---|
| When do uploads wait? | Whenever any node cannot read; only before the first | Before the first. Later the window is in the bucket anyway, and one bad node would fill the stores and stop the feed |
| Do nodes that are down count? | Yes; no | Yes. In a rolling restart the one that is down may come back as it was. The warning names it |
| Is a node that cannot read unhealthy? | Always; only if a peer can | If a peer can, or if its flag is missing or names another prefix. Otherwise an outage of the bucket would take every live consumer off the balancer |

None of this is a command, so it needs no cluster version.

## No conditional write

Backblaze answers `If-None-Match` with 501. Falling back on that answer would be a second path that is seldom run. An id derived from the address would not notice an emptied prefix.
The wait above is already an agreement: a store reports an id only after its own write has ended, so once all report the same, no write is left.
What remains is a write that timed out and lands later, and two new clusters that claim one prefix within a round trip. Their objects lie in different folders, and the loser says so within 5 s.

Google's front end rewrites `Accept-Encoding`, so it is left out for all servers. So is the SDK's `x-id` parameter, which rclone also has an option to omit and no server needs.
Neither service was reachable. The evidence is Backblaze's API pages, Google's page on uploads, and reports in the trackers of the AWS SDK, Litestream and rclone.

## Checksums in place of reading back

`Content-MD5` is the checksum that all of them take. A server that ignores it looks like one that checks it, so a store first sends 7 bytes with a wrong sum. Until one is refused, it reads back as before.

## Details that left the manual

With `--archive`, segments move on to an S3 bucket, and the stores keep only the last minutes. Give every store and edge the same settings, one node at a time. Nothing moves until all can read the bucket. One that is down is awaited until it is drained, or under a fifth of the room is left.

Relays find each other by the object `driftwood.lease`. After each start, a store watches that for 16 s before it deletes. It deletes nothing while it cannot write it: if the bucket is too full for that, raise the quota or delete some expired segments. Their names begin with a seq up to `trimmed` in `cluster status --json`.

## Versions

Deleting by the id that an upload returned would miss retried uploads, and all that earlier releases had hidden. So each sweep ends by listing versions up to its seq.

- Markers are deleted last. The other way round, an interrupted purge brings the object back as current.
- A wrong guess: that `IsLatest` says what is current. SeaweedFS sets it on an object from before versioning, even under a marker, and the first purge brought that object back. Now a key under a current marker loses every version.
- Google lists versions in its own shape. Its header for S3's shape is reported to be refused beside an AWS signature. A listing without ids is therefore a failure, which `redact` reports.
- Keys with only the four rights that the manual asked for cannot list versions. They write and delete a probe, and see whether that left a marker.
- A failed purge is no failed sweep. As an error it would be retried between every two uploads, with a full listing each time.
