# feeds/03: subjects take a node past its memory

**Found by** a model-run check of the feeds.

**How it showed.** Forty replays of 40 commits that list `did:` took a node with 640 MiB to 1,144.

**Cause.** A rendering copied every subject before it hashed any, and mentions did not count towards a block's size. A rendering also gives up its slot each millisecond, so all forty had workspaces at once.

**Fix.** Subjects are hashed 1,024 at a time, and count towards the size that ends a block. Renderings for consumers that are behind are bounded by the cores, for each class, which covers whatever else swells. Capping the list was not chosen: a filter would then need a second way to find subjects.

**Test.** `TestACrowdOfReplaysSharesAFewWorkspaces`, and `TestEachOfManySubjectsIsListed` for the batches.

**Cost.** Not measured. A replay can wait for a whole rendering of another, where it shared the cores with it.
