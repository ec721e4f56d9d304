package cli

import (
	"context"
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
	"driftwood.example/driftwood/internal/system/spill"
)

// serveCommand adds the flags that must be read or converted before a node can use them.
type serveCommand struct {
	node.Config `embed:""`

	MaxDisk byteSize `placeholder:"SIZE" help:"Most that stored events and kept records may take, such as 500GB. By default, the whole disk."`
	MaxKept byteSize `placeholder:"SIZE" help:"Room for one copy of the kept records. Beyond it, new ones are left out of backfills. By default, what the window leaves. Give every node the same."`
	Memory  byteSize `placeholder:"SIZE" help:"Most memory that the node may take, such as 4GiB. Every cache and buffer is a share of it. Default: 80% of the machine or container."`

	TLSCert           string   `group:"Public port" name:"tls-cert" type:"existingfile" and:"tls" placeholder:"FILE" help:"Serve TLS with this PEM certificate chain. A renewed file is picked up within a minute."`
	TLSKey            string   `group:"Public port" name:"tls-key" type:"existingfile" and:"tls" placeholder:"FILE" help:"The certificate's private key."`
	TrustedProxies    []prefix `group:"Public port" placeholder:"CIDR" help:"Proxies whose X-Forwarded-For is believed."`
	EdgeCache         byteSize `group:"Public port" placeholder:"SIZE" help:"Memory for events that consumers are reading. Default: an eighth of --memory, up to 384MiB."`
	AdminPasswordFile string   `group:"Public port" type:"existingfile" placeholder:"FILE" help:"Read the admin password here, not from DRIFTWOOD_ADMIN_PASSWORD. With neither, only the cluster commands work, with the cluster secret."`

	Roles                     string `group:"Cluster" default:"ingest,store,sequencer,edge" help:"What this node does."`
	ClusterSecretFile         string `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"Read the cluster secret here, not from DRIFTWOOD_CLUSTER_SECRET."`
	PreviousClusterSecretFile string `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"While rotating the secret, read the old one here, not from DRIFTWOOD_PREVIOUS_CLUSTER_SECRET."`

	LogLevel  slog.Level `group:"Logs" default:"info" help:"debug, info, warn or error."`
	LogFormat string     `group:"Logs" enum:"text,json" default:"text" help:"text or json."`

	output spill.Writer
}

func (c *serveCommand) Run(ctx context.Context, version Version) error {
	defer c.output.Flush()
	config, err := c.config(version)
	if err != nil {
		return err
	}
	if err := tuneRuntime(c.Memory, c.EdgeCache); err != nil {
		return err
	}
	if c.ClusterListen != "" { // a lone node's events meet one collector, and have time to spare
		go spaceCollections(ctx)
	}
	if err = runNode(ctx, config); errors.As(err, new(node.MisnumberedError)) && ctx.Err() == nil {
		config.Log.Warn("starting again, since this folder had forgotten the node's last process")
		return runNode(ctx, config)
	}
	return err
}

func runNode(ctx context.Context, config node.Config) error {
	n, err := node.Open(config)
	if err != nil {
		return err
	}
	return n.Run(ctx)
}

func (c *serveCommand) config(version Version) (config node.Config, err error) {
	config = c.Config
	config.Version, config.Log = string(version), c.logger()
	config.MaxDisk, config.MaxKept = int64(c.MaxDisk), int64(c.MaxKept)
	for _, p := range c.TrustedProxies {
		config.TrustedProxies = append(config.TrustedProxies, p.Prefix)
	}
	switch {
	case c.SweepInterval != 0 && c.SweepInterval < time.Second:
		return config, errors.New("--sweep-interval must be 0, or at least 1s")
	case c.Retention < time.Second:
		return config, errors.New("--retention must be at least 1s")
	case c.RewriteAfter < time.Second || c.RewriteAfter > 10*time.Minute:
		return config, errors.New("--rewrite-after must lie between 1s and 10m")
	case c.FirstSeq < 0:
		return config, errors.New("--first-seq must lie between 1 and the microseconds since 2026 began")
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
		if config.TLS, err = followCertificate(c.TLSCert, c.TLSKey, config.Log); err != nil {
			return config, err
		}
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
	if c.Advertise != "" {
		if config.Advertise, err = clusterAddress("--advertise", c.Advertise); err != nil {
			return err
		}
	} else if host, _, err := net.SplitHostPort(c.ClusterListen); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("other nodes cannot dial %s: add --advertise HOST:PORT", c.ClusterListen)
	}
	config.Join = nil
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
	log := slog.New(slog.NewTextHandler(&c.output, options))
	if c.LogFormat == "json" {
		log = slog.New(slog.NewJSONHandler(&c.output, options))
	}
	c.output.Out = os.Stderr
	c.output.Dropped = func(lines int) { log.Error("lines were dropped, since the log was not read in time", "lines", lines) }
	return log
}
