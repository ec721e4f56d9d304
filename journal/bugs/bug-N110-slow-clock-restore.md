# N110: a restore on a slow clock let the next one lower the seq

**Found by** a model-run check of leads from the code.

**How it showed.** A restore with the clock two minutes slow added a stride. The next, from the same backup, lowered the seq by 10^14 and did not see the files in between.

**Cause, fix and test.** Those of [W3](bug-W3-falling-seqs.md): a restore jumps above all that the folders have seen.
