# Halving the manual

The manual had grown from 18,700 to 24,200 words while it was meant to shrink. Most of the growth was thresholds, each with its exceptions: a page said when a node was demoted in eleven numbers, none of which an operator can set.

## Options

- **Shorten every sentence.** That was tried for the second release, and gave sentences that a reader could not parse.
- **Generate the reference from `--help` and the metrics' help.** It removes no word that a reader must read, and the release archive would need a build step.
- **Keep only what a reader acts on.** Chosen. A number stays if a consumer meets it or an operator sizes by it. The others are beside their code, where they were already written once.

Three pages on load became one, because the mechanisms that they listed were deleted. The runs of older programs are in `second-release-runs.md`. About 650 words on running the simulator moved to `scenarios/README.md`, beside the rest of its reference, and so were not saved.

The promises kept every caveat that still holds.

## Reasons that left the manual

- Connections use Reno on loopback and CUBIC to private addresses, because BBR paces and stalls within a site. A distant consumer gets BBR.
- A commit may name a path twice only to delete it and then create it. In any other order it holds a record that nobody signed.
- A sweep waits up to five minutes before it believes a host that lists none of its accounts, since the host may have started on the wrong disk.
- A leader that hears no node declares none down, since it may have stalled itself.
- One bad link says nothing of which end is at fault, so a cluster of two demotes nobody for its links.
- When moving under the old name, the new relay is stopped for a minute first. It can date an event earlier than Jetstream does a moment later, and a consumer that changed over between the two would miss it.

## The second cut

With zones, backfill and Jetstream's second version, `docs/` had grown to 20,300 words. The same rule brought it to 16,000, of which 1,300 are the tables' bars. That misses the goal of 14,000: what is left is mostly reference, procedures and the promises' limits. The paragraphs that lost a threshold or a mechanism are whole in their subjects' entries, under "Details that left the manual".

A model-run walk followed the manual through the demo, a backfill, the sample, three nodes in zones, a backup, a restore and a redaction. The cluster's steps lacked the admin password, adding a host and `--keep-records`. Nothing said that the demo's port is not the samples', or that a backfill first waits for the import.

Smaller facts that left it:

- `time_us` rises by at least 2. An `options_update` applies from when the relay has read it. Filters and shards make deflate save less.
- Jetstream mostly starts an expired cursor at its oldest event, starts a future seq live, ignores the second version's filters in the first, and leaves out a record with a float. `@bsky/jetstream` could not be installed, so the simulator's apps follow its rules.
- A restore keeps the retention. Run as root, `restore` acts as the folder's owner.
- Segments stay on the stores while any node has the old bucket's address, or the new bucket lacks the newest segment. A node that alone cannot read the bucket is unhealthy.
- The retention that fits leaves out time in which hosts wait for room, so it can be unknown.
- A far edge is never demoted for its distance, and feeds no edge outside its zone.
