package model

import "driftwood.example/driftwood/internal/atproto/tid"

// A host's shelf has the frames of its events that are set aside, so that it need not send them again.
// Nothing there counts as verified. This needs Version9.

// Shelved describes such a frame in a batch's payload.
type Shelved struct {
	_          struct{} `cbor:",toarray"`
	DID        string
	Host       HostID
	Assignment uint32
	Epoch      uint32
	Seq        int64
	Rev        tid.TID
	KiB        uint16
}
