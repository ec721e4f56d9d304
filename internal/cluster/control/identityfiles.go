package control

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// These carry identities from one relay to another. Each may be repeated, also at the next leader.
var (
	ExportIdentities = rpc.Method[ExportCursor, ExportedIdentities]{Name: "sequencer.ExportIdentities", Lane: rpc.Bulk}
	// BeginImport gives the round that the file's pages must name.
	BeginImport    = rpc.Method[model.FeedMark, int64]{Name: "sequencer.BeginImport", Lane: rpc.Bulk}
	LoadIdentities = rpc.Method[LoadedIdentities, None]{Name: "sequencer.LoadIdentities", Lane: rpc.Bulk}
)

// ExportCursor is how far an export has come. The zero value begins one.
type ExportCursor struct {
	// Moment is the Unix time as of which it shows the directory.
	Moment int64  `json:"moment"`
	After  string `json:"after"`
}

// ExportedIdentities is a part of an export. Only the first has a Mark, and only the last no Next.
type ExportedIdentities struct {
	Mark  *model.FeedMark `json:"mark,omitempty"`
	Pages [][]byte        `json:"pages"`
	Count int64           `json:"count"`
	Next  *ExportCursor   `json:"next,omitempty"`
}

// LoadedIdentities is some of a file's pages. Last must follow the answers to all the others.
type LoadedIdentities struct {
	Round int64    `json:"round"`
	Pages [][]byte `json:"pages"`
	Last  bool     `json:"last"`
}

// ImportStatus is how far the directory's identities have been imported. What is not known is zero.
type ImportStatus struct {
	Loading bool `json:"loading,omitempty"` // a file is arriving
	Done    bool `json:"done,omitempty"`
	// Through is the date of the last operation that was read. So many are Left, and the import Ends at about that time.
	Through time.Time `json:"through,omitzero"`
	Left    int64     `json:"left,omitempty"`
	Ends    time.Time `json:"ends,omitzero"`
}
