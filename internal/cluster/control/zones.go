package control

import "driftwood.example/driftwood/internal/cluster/model"

// ZoneStatus says what would happen if a zone were lost now, with its disks.
type ZoneStatus struct {
	Name model.Zone
	// Risks are why events would be lost, or the feed would stop. With none, the cluster would survive.
	Risks []string `cbor:",omitempty"`
}
