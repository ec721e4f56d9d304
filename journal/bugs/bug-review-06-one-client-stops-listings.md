# review/06: made-up cursors stop all listings

**Found by** a model-run check of the code.

**How it showed.** Beside 16 requests with made-up cursors in a collection of 12 M records, 4 or 5 of 6 listings of a small one were refused.

**Cause.** A cursor that the node does not know has it read every earlier row, in one of four slots. An address's share bounded the queue, and not the slots.

**Fix.** A public address has an eighth of a gate's slots, and at least one; that covers plans too. Its check showed that this alone left the case failing, whose clients share an address, and that eight addresses were enough. So requests that rescan now have two slots of their own, and no other waits behind them.
Giving up the slot between blocks was not chosen. The slots also bound the memory of rescans, and ones that take turns could push each other's work out for ever.

**Tests.** `TestAFirstPageDoesNotWaitBehindMadeUpCursors`, and `TestOneAddressLeavesOthersTheirSlots`, which needs the new call.

**Cost.** After a restart, two saved cursors resume at a time, where four did. Two addresses can keep those waiting.
