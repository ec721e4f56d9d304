# Verdicts on the known bugs of afaf386

A model-compiled list had 128 entries, K1 to K128. An entry that is not below has no verdict yet, and counts as open. "By argument" means that no code was tried.

| Entry | Verdict |
|---|---|
| K2 | A rotten object no longer stops consumers (S8). The loss itself cannot be mended with one copy. The bucket is still not scrubbed |
| K3 | Fixed where the original uploads (L5, N87). Open for an idle one; a lease in the bucket is left to try |
| K4 | No fix is possible, by argument: a backup cannot hold what came later. The later files are now kept, so a newer state can still be restored |
| K5, K6, K13 | Fixed (L12) |
| K7 | Most voters on old disks: no fix is possible, since the entries exist nowhere. The seq now jumps (W2). A removed node with an old disk was not tried |
| K8, K9, K10 | Fixed (L9) |
| K11 | Fixed while the host still has the commit (L12), and else open |
| K12, K25 | Open, and not tried |
| K15, K16 | Fixed (W6). N92 is what remains |
| K17, K119 | Open, each with a fix left to try (W7) |
| K21 | Fixed where the node reaches one of the new history (L5). Otherwise no fix is possible |
| K22 | Fixed where a folder or the bucket has a trace (W3). Otherwise no fix is possible |
| K23 | Fixed (L10) |
| K24, K120, K121 | Open |
| K26 | Not changed: a record with no JSON form must stay an object, or stock clients drop the message |
| K29 | Partly fixed (O6). A handle's DID is still unchecked |
| K30 | Fixed for SIGTERM. After a crash no proof is possible (S10) |
| K31 | No safe fix, by argument: an only voter's disk may be from before the group grew, and only its `--join` addresses can say so |
| K32 | Fixed (S3) |
| K35, K86 | Partly fixed: a voter with no room says so, and the log keeps its bound. The copy that is listed on a lost node was not tried |
| K36 | Open, and not tried. It needs a transfer that resumes across senders |
| K37 | Fixed for damage (S8). A missing file still waits for the operator, since giving it up cannot be undone |
| K38 | Fixed for a segment with no copy (S7). An erasure must wait for a node that is down, which may have the bytes |
| K39 | Breaks no promise: the status names the node, and 1011 is the documented answer |
| K45, K89, K124 | Fixed (H2, O1, O6) |
| K46 | Open. A real attempt lost commits, and was undone (H3) |
| K47 | Fixed for exports over 32 MiB (H2) |
| K49 | Partly fixed (H4) |
| K54 | Fixed where the proxy sets a forwarding header. Otherwise 40 guesses a second get through |
| K75 | No fix is possible (O2) |
| K76 | Breaks no promise, by argument: `cursor=0` is the protocol's, the notice is asked for, and a time inside a jump skips nothing that the relay holds |
| K77 | Fixed for shards (O2). Jetstream's Go client cannot be helped from the relay |
| K79 | The reset below cursor 2 is fixed. The rest is open, and not tried |
| K107 | Fixed ([the checker](checker-and-resyncs.md)) |

## Leads that nobody has followed up

- Nine strides of the seq pass 10^15, where the records feed reads a cursor as a time.
- A page of a list that gives 503 for over 30 s restarts the sweep from its first page. A lag that was stored under a slow clock may delay repair for hours. `ReadAgain` on a position that is still live may erase its start.
- Seed 3211 of `test/dst/accounts` fails, on a reset of a stream that nothing shows, with sweeps off.
- A voter with a hung disk at `sequencer/` said `ok` again once a spare had its seat. One removal of a leader took 62 s to settle. The smaller Raft log may cause endless snapshots with a large state.
- `hasFiles` forgets a former store that is down when the leader changes. Moving parked commits briefly doubles their room.
- A cursor of Jetstream's second version at the last time plus one may skip the last expired op.
- On a full disk the log's spare file seemed unused.
