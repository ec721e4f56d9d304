package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// Calls that concern the archive.
var (
	// SeeLease records a lease that contests the cluster's history, and reports whether it does.
	SeeLease = rpc.Method[model.Lease, bool]{Name: "sequencer.SeeLease"}
	// SeeMove records that a node has begun the cluster's history on a folder that was moved or copied.
	SeeMove = rpc.Method[model.NodeID, None]{Name: "sequencer.SeeMove"}
	// AdoptArchive is an operator's word that no other relay needs the archive. It gives ErrUnsafe if nothing contests it.
	AdoptArchive = rpc.Method[None, None]{Name: "sequencer.AdoptArchive"}
	// AbsentFromArchive fails unless a segment that the bucket has just denied counts as missing there for good.
	AbsentFromArchive = rpc.Method[model.Segment, None]{Name: "sequencer.AbsentFromArchive", Lane: rpc.Bulk}
)

// UnreadableInArchive names a segment that the bucket has, and fails to give.
var UnreadableInArchive = rpc.Method[model.Segment, None]{Name: "sequencer.UnreadableInArchive", Lane: rpc.Bulk}

// Calls with which redacted events are erased from the files that the state does not know.
var (
	// NextUnknown hands out some files to search.
	NextUnknown = rpc.Method[UnknownSearched, UnknownSearch]{Name: "sequencer.NextUnknown", Lane: rpc.Bulk}
	// ReissueUnknown gives an id for a file that is written again. It is above those that histories have issued, and unknown for as long.
	ReissueUnknown = rpc.Method[Reissue, model.ExtentID]{Name: "sequencer.ReissueUnknown", Lane: rpc.Bulk}
)

// Reissue names an unknown file.
type Reissue struct {
	Store model.NodeID // 0 for the archive
	ID    model.ExtentID
}

// UnknownSearch asks for the first so many Redactions to be erased from some files. Those up to Prior were made before the files were begun.
type UnknownSearch struct {
	Files             []OrphanFile
	Redactions, Prior uint64
	// Named is set for files of kept records that this relay has replaced, and that a backup names.
	Named bool `cbor:",omitempty"`
}

// UnknownSearched is the outcome of the last search.
type UnknownSearched struct {
	Store model.NodeID // 0 for the archive
	// Clean files hold nothing that the Redactions cover.
	Clean      []OrphanFile
	Redactions uint64
	Problem    string `cbor:",omitempty"`
	// Rewritten are those of them that are clean only in that they are gone.
	Rewritten []OrphanFile `cbor:",omitempty"`
}
