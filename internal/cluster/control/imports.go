package control

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// FetchImport has the node that reads a host fetch and verify one repository, and gives some of its records.
var FetchImport = rpc.Stream[ImportRequest, ImportPart]{Name: "repair.FetchImport", Lane: rpc.Bulk}

// ErrHostFailed means that the host was asked.
var ErrHostFailed = rpc.NewError("the host gave no sound export")

// ImportRequest names the records.
type ImportRequest struct {
	Host     model.HostID
	DID      string
	Patterns model.Patterns
}

// ImportPart has some records of the head at Rev.
type ImportPart struct {
	Rev     tid.TID
	Records []ImportedRecord
	Last    bool
}

// ImportedRecord has no Data if its CID is not the usual one for that.
type ImportedRecord struct {
	_                      struct{} `cbor:",toarray"`
	Collection, Rkey, Data []byte
}
