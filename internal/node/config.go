// Package node joins the roles into one running process: it claims the data
// folder, opens the ports, finds the cluster, and starts and stops each role.
package node

import (
	"cmp"
	"log/slog"
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Config is a node's settings, already checked. The tags make them the flags of serve.
type Config struct {
	Data          string        `required:"" type:"path" placeholder:"DIR" help:"Folder for this node's data. It is created if missing."`
	RuntimeDir    string        `type:"path" placeholder:"DIR" help:"A folder on a tmpfs that outlasts the process. A small file there lets a restart go on as after a pause. Default: /dev/shm."`
	Listen        string        `default:"127.0.0.1:2470" help:"Address for consumers, the APIs and the dashboard."`
	AdminListen   string        `placeholder:"ADDR" help:"A private address for the admin API and the dashboard, which then leave --listen."`
	MetricsListen string        `placeholder:"ADDR" help:"A private address for /metrics, /livez and /readyz, which needs no password."`
	Linger        time.Duration `default:"5s" help:"How long the node goes on serving after SIGTERM, with /readyz at 503. Only if /readyz was asked in the last minute."`
	Retention     time.Duration `default:"72h" help:"How long events can be replayed, in h, m or s: a week is 168h."`
	ArchiveURL    string        `name:"archive" placeholder:"s3://BUCKET/PREFIX" help:"Keep the window in this bucket, and only its last minutes on the stores. Keys and endpoint come from the usual AWS variables. Give every store and edge the same."`
	BackupEvery   time.Duration `default:"1h" help:"With --archive, how often a backup is saved in the bucket, for restore --latest. With 0, none is. Give every sequencer the same."`
	RewriteAfter  time.Duration `default:"30s" help:"The most time that a compressed segment spans, and so about how old events are when they are rewritten."`
	FirstSeq      int64         `placeholder:"N" help:"Make the next seq at least N, to follow a relay that this one replaces."`
	// On, new apps get every existing record from the relay. It is off since it fetches every repository from its host, and
	// takes about 80 bytes a record on three stores. Turn it on if your consumers are apps (journal/kept-records.md).
	KeepRecords model.KeepWish `placeholder:"all|none|NSID,..." help:"Fetch and keep every record of these collections, for backfills. Prefixes such as app.bsky.graph.* count. Only none drops what is kept."`

	DirectoryURLs []string `group:"Directory and hosts" name:"plc-url" required:"" xor:"source" placeholder:"URL" help:"The PLC directory, such as https://plc.directory. Any further ones stand in for it, in order."`
	FeedURLs      []string `group:"Directory and hosts" name:"plc-feed-url" placeholder:"URL" help:"Follow the change feed here, and use --plc-url only for lookups. Any further ones stand in for it, in order."`
	// On, the import reads 92,000 operations a second or more, not one page. The public directory forbids
	// that, so it is for your own servers only (journal/directory-limits.md, directory-feed.md).
	UnlimitedFeed bool    `group:"Directory and hosts" name:"plc-unlimited" help:"The change feed's servers are your own, and allow more than 500 requests in 5 minutes."`
	ExportRate    float64 `group:"Directory and hosts" name:"plc-export-rate" placeholder:"N" help:"The most requests a second that the cluster makes for /export. The default is 1.55, which is one address's share of the public directory. Events wait for about 1.15/N seconds."`
	// No limit on lookups is published, and a replica with no feed needs one for each event. Set it if yours has one (journal/directory-budget.md).
	LookupRate float64 `group:"Directory and hosts" name:"plc-lookup-rate" placeholder:"N" help:"The most lookups a second that the cluster makes at the directory. Events go before sweeps. By default only sweeps are limited, to 200 with the others."`
	// With the directory 100 ms away, 1s takes the p99 from 0.85 s to milliseconds, but a host that an account has
	// just left gets through. Set it if latency matters more (journal/one-poll.md).
	DirectoryLag time.Duration `group:"Directory and hosts" placeholder:"D" help:"Accept a round trip to the directory that is up to D old. By default each batch waits for a new one."`
	// Flow spares the feed an outage's wait, at that same risk. Choose it where a halt is worse (journal/directory-limits.md).
	DirectoryOutage string `group:"Directory and hosts" enum:"hold,flow" default:"hold" help:"While the directory is unreachable: hold makes the feed wait; flow relays known accounts, and so may relay an old host."`
	// It spares the lookups of new accounts, once 23% of the leader's time, but the public directory takes over
	// a day to import. Turn it on to carry the whole network (journal/small-machines.md, directory-limits.md).
	DirectoryMirror bool          `group:"Directory and hosts" help:"Store every identity in the directory. They are imported in the background."`
	HostsFrom       string        `group:"Directory and hosts" placeholder:"URL" help:"Keep adding the hosts that this relay lists, such as https://relay.example.com. Each is checked as for requestCrawl, and none that was removed or banned comes back."`
	SweepInterval   time.Duration `group:"Directory and hosts" default:"1h" help:"How often each host's list of accounts is compared with ours, to find what its stream left out. With 0, that is done only at first and after its stream resets."`
	AllowPrivate    bool          `name:"allow-private-hosts" group:"Directory and hosts" help:"Accept NAME:PORT hosts on private addresses, over plain HTTP. For tests."`
	PrivateTLS      bool          `group:"Directory and hosts" name:"private-hosts-tls" help:"With --allow-private-hosts, reach NAME:PORT hosts over TLS."`

	MaxConsumers  int    `group:"Public port" placeholder:"N" help:"Most consumers on this node. Default: one for each 192 KiB of --memory, and at least 4096."`
	MaxPerAddress int    `group:"Public port" placeholder:"N" help:"Most consumers from one address. Default: 64, and no limit for private addresses."`
	ExpiredCursor string `group:"Public port" enum:"error,continue" default:"error" help:"For a cursor older than the retention: error disconnects, continue sends a notice and then the oldest event."`
	// Always sends records in 212 bytes, not 567, but Node's clients then read only 4,400 a second.
	// Choose it where bandwidth is dear and none of them needs the whole feed (journal/renderings.md).
	Deflate string `group:"Public port" enum:"auto,always" default:"auto" help:"For clients that offer permessage-deflate: auto compresses where the link is the limit or the URL asks, always compresses for all."`

	ClusterListen string        `group:"Cluster" placeholder:"ADDR" help:"Address for other nodes. Without it the node runs alone."`
	Advertise     string        `group:"Cluster" placeholder:"ADDR" help:"Where other nodes reach this one, if not at --cluster-listen."`
	Join          []string      `group:"Cluster" placeholder:"ADDR" help:"Cluster addresses of the first sequencers. Give every node the same list."`
	Zone          model.Zone    `group:"Cluster" placeholder:"NAME" help:"The zone that this machine is in. Copies and votes are spread over the zones, so that any one of three can be lost."`
	RepairAfter   time.Duration `group:"Cluster" default:"30s" help:"How long a node may be down before others take over its copies and its vote."`

	Version        string            `kong:"-"`
	Roles          model.Roles       `kong:"-"`
	MaxDisk        int64             `kong:"-"`
	MaxKept        int64             `kong:"-"`
	Log            *slog.Logger      `kong:"-"`
	Certificate    *port.Certificate `kong:"-"` // nil for plain HTTP
	TrustedProxies []netip.Prefix    `kong:"-"`
	Secrets        Secrets           `kong:"-"`
}

// extentAge is how long an extent is written to. It is released only after that, once its events are rewritten.
func (c *Config) extentAge() time.Duration {
	return min(max(c.Retention/10, time.Second), cmp.Or(c.RewriteAfter, 30*time.Second))
}
