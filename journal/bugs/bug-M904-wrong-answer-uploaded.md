# M904: after a restore, one wrong answer of the bucket replaced a segment's only copy

**Found by** a model-run reading of every step that writes or deletes in the bucket, and then shown on the running program.

**How it showed.** A backup named a segment that was uploaded later. After the restore, one read of it was answered with zeros of the right length. Its events were then lost for good.

**Cause.** Such a segment is read from the bucket and uploaded again, which is how the state learns that it is there. The bytes were compared only with themselves.

**Fix.** Every checksum of a file is tested before it is uploaded.

**Cost.** One more pass of CRC-32C for each upload. A damaged object of that kind shows as a `Problem` until it expires, and its sound blocks are still served.

**Test.** `TestAWrongAnswerIsNotUploadedOverTheOnlyCopy` (test/regress/stores).
