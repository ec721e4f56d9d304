package ingest

import (
	"fmt"

	"driftwood.example/driftwood/internal/role/ingest/triage"
)

// DirectoryWarning says that events wait long for lookups, or is empty.
func (in *Ingest) DirectoryWarning() string {
	if s := in.current.Load(); s == nil || !s.loop.overdue.Load() {
		return ""
	}
	return fmt.Sprintf("events have waited over %v for the directory to name their accounts' hosts: "+
		"the directory is slow or far, or a --plc-lookup-rate is too low; a new relay can import identities", triage.OverdueAfter)
}
