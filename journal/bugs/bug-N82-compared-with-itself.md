# N82: a node on the old prefix was let upload when the others' looks failed

**Found by** a model-run check of the fix for [N11](bug-N11-node-on-a-copy-of-the-prefix.md).

**How it showed.** Five seconds of errors from the new bucket sent every waiting segment to the old one.

**Cause.** A node whose look failed stated no stamp, and still counted as a store that was up. So the missed node was compared with itself.

**Fix.** A node keeps stating its last stamp through failed looks, and as many stores as sync a batch must be able to read the archive.

**Cost.** With two stores, uploads pause while either cannot read the bucket. Health warns of that. They also paused if a store restarted while another node could not, which was [M31](bug-M31-cut-off-edge-stops-archiving.md).

**Test.** `TestNothingIsUploadedWhileANodeHasACopyOfThePrefix` (test/regress/stores).
