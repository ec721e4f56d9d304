package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// Shelf finds the stored frames of events that a host has set aside. It needs model.Version9.
var Shelf = rpc.Method[ShelfRequest, ShelfPage]{Name: "sequencer.Shelf", Lane: rpc.Bulk}

// ShelfRequest names some runs of a host.
type ShelfRequest struct {
	Host model.HostID
	Runs []model.SetAside
}

// ShelfPage has all their frames up to a seq, in the order of their seqs.
type ShelfPage struct {
	Frames  []ShelvedFrame
	Through int64
	Stores  map[model.ExtentID][]model.NodeID
}

// ShelvedFrame is an event of a payload, and its seq at its host.
type ShelvedFrame struct {
	_        struct{} `cbor:",toarray"`
	Seq      int64
	Location model.Location
	Index    uint32
	KiB      uint16
}
