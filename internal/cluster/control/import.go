package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// ImportSettings takes over what another relay knew.
var ImportSettings = rpc.Method[Import, Crawled]{Name: "sequencer.ImportSettings", Lane: rpc.Bulk}

// Import only ever adds: a known host keeps its position and the limits that it
// has, and no ban is lifted. So it can be repeated.
type Import struct {
	Hosts         []ImportedHost
	BannedDomains []string
	Takedowns     []string
}

// ImportedHost starts at Cursor, which may be model.Live.
type ImportedHost struct {
	Name   string
	Cursor int64
	Banned bool
	Limits model.Limits
}
