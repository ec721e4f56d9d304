# user/09: a link of version 0 becomes no CID

**Found by** a model-run check of what apps do.

**How it showed.** `Qm...` came out as `bciq...`, which `CID.parse` refuses.

**Cause.** `Link.AppendText` always wrote base32.

**Fix.** A bare multihash is written in base58, with no prefix. Every JSON form goes through that function.

**Test.** `TestALinkOfVersionZeroIsWrittenInBase58`.

**Cost.** Such a record replays with other text than before the upgrade.
