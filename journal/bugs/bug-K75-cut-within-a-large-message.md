# K75: a consumer within a large message that expired was cut with no error

**Found by** reading the code of afaf386.

**How it showed.** A consumer stalled within a message of 1 MB, while the edge's memory for such messages was used up. The message expired, and the connection ended in the middle of a frame.

**Cause.** The frame was begun first, and its bytes secured afterwards. Nothing can follow half a frame.

**Fix.** The memory is taken before a large frame is begun. If there is none, the message goes in fragments of 64 KiB, and is read again for each. If it is gone, the close frame follows: 1008 and `ConsumerTooSlow`, or 1011 if the log cannot be read.
The error's own message cannot, since RFC 6455 allows only control frames among fragments. A message that was compressed anew meanwhile is compared by checksum, where only its length was.

With a build that always sends fragments, `TestReferenceSoftware` passed, whose largest record has 900 kB.

**Options left.** Keeping the rests on disk only raises a bound that strangers can fill. Waiting for the memory lets those who stall hold up everybody.

**Not fixable.** A connection that takes no bytes for 10 minutes can be told nothing.

**Cost.** A client must join fragments, as the RFC requires.

**Test.** `TestAConsumerInsideALargeMessageThatExpiresGetsItsError` (role/edge), which was expected to fail.
