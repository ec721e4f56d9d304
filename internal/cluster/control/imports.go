package control

import (
	"encoding/binary"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// FetchImport has the node that reads a host fetch and verify one repository, and gives some of its records.
var FetchImport = rpc.Stream[ImportRequest, ImportPart]{Name: "repair.FetchImport", Lane: rpc.Bulk}

// ErrHostFailed means that the host was asked.
var ErrHostFailed = rpc.NewError("the host gave no sound export")

// ErrHostPaused means that the host has asked for a pause.
var ErrHostPaused = rpc.NewError("the host has asked for a pause")

// ImportRequest names the records.
type ImportRequest struct {
	Host     model.HostID
	DID      string
	Patterns model.Patterns
	// Pulls says that the caller sends another message when it wants what follows a part that Waits.
	Pulls bool `cbor:",omitempty"`
}

// ImportPart has some records of the head at Rev.
type ImportPart struct {
	Rev     tid.TID
	Records ImportedRecords
	Last    bool
	// Waits is set on the first part alone. It has no large record, so an import that is not being read holds none in memory.
	Waits bool `cbor:",omitempty"`
	// Only the first part has the export's Head and its size. That was Ahead of the account's, or only Listed, or neither.
	Head          *model.Head `cbor:",omitempty"`
	Ahead, Listed bool        `cbor:",omitempty"`
	Exported      int64       `cbor:",omitempty"`
}

// ImportedRecords are paths and records, each pair behind its two lengths. A record is empty if its CID is not the usual one for it.
type ImportedRecords []byte

// Append adds one.
func (r ImportedRecords) Append(path, record []byte) ImportedRecords {
	r = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(r, uint32(len(path))), uint32(len(record)))
	return append(append(r, path...), record...)
}

// All yields what Append has added.
func (r ImportedRecords) All(yield func(path, record []byte) bool) {
	const header = 8
	for len(r) >= header {
		pathEnd := header + int64(binary.LittleEndian.Uint32(r))
		end := pathEnd + int64(binary.LittleEndian.Uint32(r[4:]))
		if end > int64(len(r)) || !yield(r[header:pathEnd], r[pathEnd:end]) {
			return
		}
		r = r[end:]
	}
}
