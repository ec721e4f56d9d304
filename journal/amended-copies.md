# Amended copies

They were [deleted](whole-copies.md) later.

## The problem

Erasing an account that is in every segment [decoded only its blocks](full-window.md), but read each file once and wrote it three times: 13.5 TB for 72 hours.
A file never changes, and mends, restores, orphans and the bucket all rest on that.

## Options

| Option | Why it lost |
|---|---|
| A small file of replacements in the segment's row, and blanks in the old one | Every reader, restore, upload and search of unknown files needs a second case. A backup from before knows the blanks and not their replacements |
| Write over the same extent in place | Copies differ for a while, and a mend mixes them |
| Clone the file | It gains nothing on ext4, and each header names its extent |
| A key for each account, which is then destroyed | No compression across accounts, and the keys are in every backup |
| **A new extent that inherits the old one's file** | Chosen. To all but the store's own folder it is an ordinary new segment, so no command or rule of erasure changed |

## What was built

- A patch keeps every block in its place, and pads a shorter one with a frame that zstd skips. Blocks have 96 bytes of slack for a notice that is longer than its `#identity`. With over an eighth of padding the segment is written anew.
- The leader gives the task to a store that has the segment, and places the new one on the same stores. The others fetch only the edits. One that fails at anything fetches the whole file, as before.
- A store writes the changed pages to a file of their own, and reads the new extent through that. The old one stays whole, so a draft can still be given up.
- When the old extent is deleted, its file is renamed and the pages are written over it. An erasure already waits for that deletion.
- A header's checksum is linear in the extent's id. So the file keeps its first extent's headers, its name says whose, and reads flip the same bits in each.
- Carriers come last, since a guide is far cheaper to make from segments that are erased.

**A wrong guess** was to write the pages first and rename then. A crash between left the old extent with new pages under good checksums, and a store can be given an extent back. The rename now comes first, and the old extent counts as present, with no size, until its pages are gone.

`TestAnHeirSurvivesAPowerCutOrAFaultAtEveryStep` fails each file operation in turn, and cuts the power around it.

## Measured

Four real stores shared 4 cores and one disk of a busy machine, with no live load. One run each.

| | |
|---|---|
| An account in each of 24 segments of 70 MB | Erased in 4.9 s, of which 3.5 are what any erasure takes. 340 MB were written to files and sockets, where three copies are 5,000 |
| An account in about 900 of 6,000 thin segments and in their carriers, in memory | 10.7 s, and no file was copied |
| A lost store with 973 MB, which three others fetch | 1.3 s, as with nine `dd` at once |
| 63,000 expired objects, in a bucket 30 ms away | Gone within 60 s of the start |

The last found a fault. A full sweep read each object before it deleted any, for 4.5 minutes by its pace, and one failure began it again. Expired objects are now deleted unread, 64 at a time.

## What is left

- **In a bucket an erasure still fetches and uploads whole files.** An object cannot be edited, but it [no longer passes the stores](window-in-a-bucket.md). Copying parts on the server was not tried.
- A segment is copied whole while one of its stores is down or full.
- A wide erasure and a refill on separate machines, under load.

## A model-run review

Reading found two faults, and each was staged before it was fixed.

- A fault while an heir took over its base's file left that renamed, with its old pages. If the heir's own heir then took the file, it got the erased pages back under good checksums. A file with an unfinished amendment is now copied instead. Staged on a disk alone, not on whole nodes.
- An expired object is no longer read, so nothing noted that it was damaged. If it was another history's, it was still spared and searched. The search then failed every sweep, and the erasure never ended. No object whose seqs have expired is spared now, as in expiry's own sweep.

Nothing more came of full disks, an old disk, damage, lost bases and two kinds of restore amid amendments on four nodes (two seeds each), of 4,000 random orders of amending, removing, mending, faults and power cuts on one disk, or of 35,000 made-up tree nodes, a quarter of them not of the usual form.

Seen but not staged: an heir counts as whole without a check of the pages that it shares, so damage there waits for the scrub. An amendment that can never be read again keeps its base until it expires.
