package wire

import "driftwood.example/driftwood/internal/cluster/control"

// Cluster is the leader's picture of the cluster.
type Cluster struct {
	Leader     string `json:"leader"` // a cluster address
	Term       uint64 `json:"term"`
	Nodes      []Node `json:"nodes"`
	Version    int    `json:"version"` // the cluster's
	SyncCopies int    `json:"syncCopies"`
	Copies     int    `json:"copies"`

	Awaited []AwaitedStore `json:"awaited,omitempty"`
	Zones   []Zone         `json:"zones,omitempty"`

	Head             int64   `json:"head"`
	Trimmed          int64   `json:"trimmed"`
	RetentionSeconds float64 `json:"retentionSeconds"`
	KeptSeconds      float64 `json:"keptSeconds"`
	// FitSeconds is how much of the feed the disks would hold at its live rate; 0 if that is unknown, or if a bucket holds the window.
	FitSeconds float64 `json:"fitSeconds"`
	// BufferSeconds is then how long an outage of the bucket the stores have room for.
	BufferSeconds   float64 `json:"bufferSeconds,omitempty"`
	Bytes           int64   `json:"bytes"` // of one copy
	Extents         int     `json:"extents"`
	UnderReplicated int     `json:"underReplicated"`
	Unavailable     int     `json:"unavailable"`
	Window          Window  `json:"window"`

	Records *Records `json:"records,omitempty"` // only while some are kept

	Hosts            map[string]int        `json:"hosts"` // by status
	Accounts         int64                 `json:"accounts"`
	Marked           int64                 `json:"marked"`
	Held             int64                 `json:"held"`
	CutOff           int64                 `json:"cutOff"` // accounts whose hosts are offline or throttled
	Leaders          Leaders               `json:"leaders"`
	DirectoryProblem string                `json:"directoryProblem,omitempty"`
	Import           *control.ImportStatus `json:"import,omitempty"` // of the directory's identities
	// Halts are why no event can get a seq just now.
	Halts    []string `json:"halts,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// Zone says whether the cluster would survive the loss of a zone now, and if not why.
type Zone struct {
	Name       string   `json:"name"`
	Survivable bool     `json:"survivable"`
	Risks      []string `json:"risks,omitempty"`
}

// AwaitedStore has not returned since a restore.
type AwaitedStore struct {
	ID   string `json:"id"`
	Addr string `json:"addr"`
}

// Draining is the condition of a node that an operator is emptying.
const Draining = "draining"

// Node is a member of the cluster.
type Node struct {
	ID    string   `json:"id"`
	Addr  string   `json:"addr"`
	Zone  string   `json:"zone,omitempty"`
	Roles []string `json:"roles"`
	Up    bool     `json:"up"`
	Voter bool     `json:"voter"`
	// Release names the node's program, and Version is the highest cluster version that it can apply.
	// They are empty and 0 for a node that is down.
	Release string `json:"release"`
	Version int    `json:"version"`
	// Conditions holds any of: down, stopping, draining, disk full, disk failing, bad clock, lagging, and "degraded: " with a cause.
	Conditions []string `json:"conditions"`
	// Laxity is the flags with which it would let an old host be relayed, as leader.
	Laxity    string `json:"laxity,omitempty"`
	Hosts     int    `json:"hosts"`
	Extents   int    `json:"extents"`
	Consumers int    `json:"consumers"`
	Stored    int64  `json:"stored"`
	DiskFree  int64  `json:"diskFree"`
	DiskTotal int64  `json:"diskTotal"`
}

// NodeChange names a node by its id or its cluster address.
type NodeChange struct {
	Node string `json:"node"`
	Undo bool   `json:"undo,omitempty"`
	// OneCopy lets a drain leave a single store.
	OneCopy bool `json:"oneCopy,omitempty"`
}

// Wait is what keeps a node from starting. It can be ended only if it has a SkipIf, which an operator must know to be so.
type Wait struct {
	Name   string `json:"name,omitempty"`
	For    string `json:"for,omitempty"`
	SkipIf string `json:"skipIf,omitempty"`
}

// Skipped names the wait that was ended.
type Skipped struct {
	Success string `json:"success"`
	Wait
}

// Backups are those that the relay saves in its bucket.
type Backups struct {
	EverySeconds float64 `json:"everySeconds"`
	// AgeSeconds is that of the newest or, if Bytes is 0, how long the relay has run without one.
	AgeSeconds float64 `json:"ageSeconds"`
	Bytes      int64   `json:"bytes"`
}
