package control

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Progress is how promptly a node gets its work done, and how much it has. The
// leader compares it with its peers'. A wait of 0 means that there was nothing to time.
type Progress struct {
	Uptime  time.Duration
	Stall   time.Duration // how long a goroutine that is ready has lately waited for a core
	Intake  float64       // bytes a second from hosts
	Sockets int           // for hosts, in all

	Disk    time.Duration // for a sync
	Outside time.Duration // for a frame or a connection from beyond the cluster
	Links   []LinkDelay
}

// LinkDelay is how much longer than at its best a round trip to a peer takes.
type LinkDelay struct {
	_     struct{} `cbor:",toarray"`
	Peer  model.NodeID
	Delay time.Duration
}
