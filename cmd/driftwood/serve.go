package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/node"
	"driftwood.example/driftwood/internal/system/secret"
)

type serveCommand struct {
	Data         string        `required:"" type:"path" placeholder:"DIR" help:"Folder for this node's data. It is created if missing."`
	Listen       string        `default:"127.0.0.1:2470" help:"Address for consumers, the APIs and the dashboard."`
	Retention    time.Duration `default:"72h" help:"How long events can be replayed, in h, m or s: a week is 168h."`
	MaxDisk      byteSize      `placeholder:"SIZE" help:"Most that stored events may take, such as 500GB. By default, the whole disk."`
	Archive      string        `placeholder:"s3://BUCKET/PREFIX" help:"Keep the window in this bucket, and only its last minutes on the stores. Keys and endpoint come from the usual AWS variables. Give every store and edge the same."`
	RewriteAfter time.Duration `default:"30s" help:"How old events are when they are rewritten into compressed segments."`
	Memory       byteSize      `placeholder:"SIZE" help:"Most memory that the node may take, such as 4GiB. Every cache and buffer is a share of it. Default: 80% of the machine or container."`
	FirstSeq     int64         `placeholder:"N" help:"Make the next seq at least N, to follow a relay that this one replaces."`

	PlcURL            []string      `group:"Directory and hosts" name:"plc-url" required:"" placeholder:"URL" help:"The PLC directory, such as https://plc.directory. Any further ones stand in for it, in order."`
	PlcFeedURL        []string      `group:"Directory and hosts" name:"plc-feed-url" placeholder:"URL" help:"Follow the change feed here, and use --plc-url only for lookups. Any further ones stand in for it, in order."`
	PlcUnlimited      bool          `group:"Directory and hosts" name:"plc-unlimited" help:"The change feed's servers are your own, and allow more than 500 requests in 5 minutes."`
	DirectoryLag      time.Duration `group:"Directory and hosts" placeholder:"D" help:"Accept a round trip to the directory that is up to D old. By default each batch waits for a new one."`
	DirectoryOutage   string        `group:"Directory and hosts" enum:"hold,flow" default:"hold" help:"While the directory is unreachable: hold makes the feed wait; flow relays known accounts, and so may relay an old host."`
	DirectoryMirror   bool          `group:"Directory and hosts" help:"Store every identity in the directory. They are imported in the background."`
	SweepInterval     time.Duration `group:"Directory and hosts" default:"1h" help:"How often each host's list of accounts is compared with ours, to find what its stream left out. 0 turns that off."`
	AllowPrivateHosts bool          `group:"Directory and hosts" help:"Accept NAME:PORT hosts on private addresses, over plain HTTP. For tests."`
	PrivateHostsTLS   bool          `group:"Directory and hosts" name:"private-hosts-tls" help:"With --allow-private-hosts, reach NAME:PORT hosts over TLS."`

	TLSCert           string   `group:"Public port" name:"tls-cert" type:"existingfile" and:"tls" placeholder:"FILE" help:"Serve TLS with this PEM certificate chain. A renewed file is picked up within a minute."`
	TLSKey            string   `group:"Public port" name:"tls-key" type:"existingfile" and:"tls" placeholder:"FILE" help:"The certificate's private key."`
	TrustedProxies    []prefix `group:"Public port" placeholder:"CIDR" help:"Proxies whose X-Forwarded-For is believed."`
	MaxConsumers      int      `group:"Public port" placeholder:"N" help:"Most consumers on this node. Default: 4096."`
	MaxPerAddress     int      `group:"Public port" placeholder:"N" help:"Most consumers from one address. Default: 64, and no limit for private addresses."`
	EdgeCache         byteSize `group:"Public port" placeholder:"SIZE" help:"Memory for events that consumers are reading. Default: an eighth of --memory, up to 384MiB."`
	ExpiredCursor     string   `group:"Public port" enum:"error,continue" default:"error" help:"For a cursor older than the retention: error disconnects, continue sends a notice and then the oldest event."`
	Deflate           string   `group:"Public port" enum:"auto,always" default:"auto" help:"For clients that offer permessage-deflate: auto compresses where the link is the limit or the URL asks, always compresses for all."`
	AdminPasswordFile string   `group:"Public port" type:"existingfile" placeholder:"FILE" help:"Read the admin password here, not from DRIFTWOOD_ADMIN_PASSWORD. With neither, the admin API is off."`

	ClusterListen             string        `group:"Cluster" placeholder:"ADDR" help:"Address for other nodes. Without it the node runs alone."`
	Advertise                 string        `group:"Cluster" placeholder:"ADDR" help:"Where other nodes reach this one, if not at --cluster-listen."`
	Join                      []string      `group:"Cluster" placeholder:"ADDR" help:"Cluster addresses of the first sequencers. Give every node the same list."`
	Roles                     string        `group:"Cluster" default:"ingest,store,sequencer,edge" help:"What this node does."`
	RepairAfter               time.Duration `group:"Cluster" default:"30s" help:"How long a node may be down before others take over its copies and its vote."`
	ClusterSecretFile         string        `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"Read the cluster secret here, not from DRIFTWOOD_CLUSTER_SECRET."`
	PreviousClusterSecretFile string        `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"While rotating the secret, read the old one here, not from DRIFTWOOD_PREVIOUS_CLUSTER_SECRET."`

	LogLevel  slog.Level `group:"Logs" default:"info" help:"debug, info, warn or error."`
	LogFormat string     `group:"Logs" enum:"text,json" default:"text" help:"text or json."`
}

func (c *serveCommand) Run(ctx context.Context) error {
	config, err := c.config()
	if err != nil {
		return err
	}
	budget, err := divideMemory(c.Memory, c.EdgeCache)
	if err != nil {
		return err
	}
	tuneMemory(budget)
	tuneThreads()
	n, err := node.Open(config)
	if err != nil {
		return err
	}
	return n.Run(ctx)
}

func (c *serveCommand) config() (config node.Config, err error) {
	config = node.Config{
		Version: version, Data: c.Data, Log: c.logger(), Listen: c.Listen,
		MaxConsumers: c.MaxConsumers, MaxPerAddress: c.MaxPerAddress, ContinueExpired: c.ExpiredCursor == "continue", AlwaysDeflate: c.Deflate == "always", RepairAfter: c.RepairAfter,
		DirectoryURLs: c.PlcURL, FeedURLs: c.PlcFeedURL, UnlimitedFeed: c.PlcUnlimited,
		DirectoryLag: c.DirectoryLag, FlowInOutage: c.DirectoryOutage == "flow", MirrorDirectory: c.DirectoryMirror,
		SweepInterval: c.SweepInterval, AllowPrivate: c.AllowPrivateHosts, PrivateTLS: c.PrivateHostsTLS, Retention: c.Retention, RewriteAfter: c.RewriteAfter, ArchiveURL: c.Archive, MaxDisk: int64(c.MaxDisk), FirstSeq: c.FirstSeq,
	}
	for _, p := range c.TrustedProxies {
		config.TrustedProxies = append(config.TrustedProxies, p.Prefix)
	}
	// The restore command jumps to the time in microseconds, which must lie above every seq in use.
	maxSeq := time.Now().UnixMicro()
	switch {
	case c.SweepInterval != 0 && c.SweepInterval < time.Second:
		return config, errors.New("--sweep-interval must be 0, or at least 1s")
	case c.Retention < time.Second:
		return config, errors.New("--retention must be at least 1s")
	case c.RewriteAfter < time.Second || c.RewriteAfter > 10*time.Minute:
		return config, errors.New("--rewrite-after must lie between 1s and 10m")
	case c.FirstSeq < 0 || c.FirstSeq > maxSeq:
		return config, fmt.Errorf("--first-seq must lie between 1 and %d, the time in microseconds", maxSeq)
	case min(c.DirectoryLag, c.RepairAfter) < 0 || min(c.MaxConsumers, c.MaxPerAddress) < 0:
		return config, errors.New("--directory-lag, --repair-after, --max-consumers and --max-per-address cannot be negative")
	}
	if config.Roles, err = model.ParseRoles(c.Roles); err != nil {
		return config, fmt.Errorf("--roles: %w", err)
	}
	if config.AdminPassword, err = secret.Read("DRIFTWOOD_ADMIN_PASSWORD", c.AdminPasswordFile); err != nil {
		return config, err
	}
	if c.TLSCert != "" {
		certificate, err := newCertificate(c.TLSCert, c.TLSKey, config.Log)
		if err != nil {
			return config, err
		}
		config.TLS = &tls.Config{GetCertificate: certificate.current, NextProtos: []string{"http/1.1"}}
	}
	err = c.addCluster(&config)
	return config, err
}

func (c *serveCommand) addCluster(config *node.Config) (err error) {
	if c.ClusterListen == "" {
		if len(c.Join) > 0 || c.Advertise != "" || config.Roles != model.AllRoles {
			return errors.New("--join, --advertise and --roles are for a cluster: add --cluster-listen ADDR")
		}
		return nil
	}
	config.ClusterListen = c.ClusterListen
	if c.Advertise != "" {
		if config.Advertise, err = clusterAddress("--advertise", c.Advertise); err != nil {
			return err
		}
	} else if host, _, err := net.SplitHostPort(c.ClusterListen); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("other nodes cannot dial %s: add --advertise HOST:PORT", c.ClusterListen)
	}
	for _, text := range c.Join {
		if strings.TrimSpace(text) == "" {
			continue
		}
		addr, err := clusterAddress("--join", text)
		if err != nil {
			return err
		}
		config.Join = append(config.Join, addr)
	}
	if len(config.Join) == 0 {
		return errors.New("--cluster-listen needs --join ADDR,ADDR,ADDR: the cluster addresses of the first sequencers")
	}
	previous, err := secret.Read("DRIFTWOOD_PREVIOUS_CLUSTER_SECRET", c.PreviousClusterSecretFile)
	if err != nil {
		return err
	}
	if previous != "" {
		config.PreviousSecrets = []string{previous}
		config.Log.Warn("the previous cluster secret is still accepted: drop it once every node has the new one")
	}
	config.ClusterSecret, err = secret.Read("DRIFTWOOD_CLUSTER_SECRET", c.ClusterSecretFile)
	if err == nil && len(config.ClusterSecret) < rpc.MinSecretLength {
		err = fmt.Errorf("a cluster needs a secret of %d characters or more: set DRIFTWOOD_CLUSTER_SECRET to the same value on every node, such as the output of `openssl rand -hex 32`", rpc.MinSecretLength)
	}
	return err
}

func (c *serveCommand) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}
