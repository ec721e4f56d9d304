// Package node joins the roles into one running process: it claims the data
// folder, opens the ports, finds the cluster, and starts and stops each role.
package node

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Config is a node's settings, already checked.
type Config struct {
	Version string
	Data    string
	Roles   model.Roles
	Log     *slog.Logger

	Listen          string
	TLS             *tls.Config // nil for plain HTTP
	AdminPassword   string
	TrustedProxies  []netip.Prefix
	MaxConsumers    int
	MaxPerAddress   int
	ContinueExpired bool
	AlwaysDeflate   bool

	// ClusterListen is empty for a node that runs alone.
	ClusterListen   string
	Advertise       string
	Join            []string
	ClusterSecret   string
	PreviousSecrets []string // one, while the secret is being rotated
	RepairAfter     time.Duration

	DirectoryURLs []string
	// FeedURLs serve the directory's change feed, if DirectoryURLs do not.
	FeedURLs        []string
	UnlimitedFeed   bool
	DirectoryLag    time.Duration
	FlowInOutage    bool
	MirrorDirectory bool
	SweepInterval   time.Duration
	AllowPrivate    bool
	PrivateTLS      bool

	Retention    time.Duration
	RewriteAfter time.Duration
	ArchiveURL   string // empty if segments stay on the stores
	MaxDisk      int64
	FirstSeq     model.Seq
}

// extentAge is how long an extent is written to. It is released only after that, once its events are rewritten.
func (c *Config) extentAge() time.Duration {
	return min(max(c.Retention/10, time.Second), cmp.Or(c.RewriteAfter, 30*time.Second))
}
