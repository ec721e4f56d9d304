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
		"raise --plc-lookup-rate if the directory allows it, or import identities", triage.OverdueAfter)
}
