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

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node"
	"driftwood.example/driftwood/internal/outside/hostname"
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

	Follow        string `group:"Follower" required:"" xor:"source" placeholder:"URL" help:"Be an edge outside the cluster, which reads the relay or the follower at this public address."`
	FollowKeyFile string `group:"Follower" type:"existingfile" placeholder:"FILE" help:"Read its key here. The origin makes one with keys add NAME --follow."`

	Roles                     string `group:"Cluster" default:"ingest,store,sequencer,edge" help:"What this node does."`
	ClusterSecretFile         string `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"Read the cluster secret here, not from DRIFTWOOD_CLUSTER_SECRET."`
	PreviousClusterSecretFile string `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"While rotating the secret, read the old one here, not from DRIFTWOOD_PREVIOUS_CLUSTER_SECRET."`

	LogLevel  slog.Level `group:"Logs" default:"info" help:"debug, info, warn or error."`
	LogFormat string     `group:"Logs" enum:"text,json" default:"text" help:"text or json."`

	output spill.Writer
}

func (c *serveCommand) Run(ctx context.Context, app *kong.Context, version Version, hangUps HangUps) error {
	defer c.output.Flush()
	config, err := c.config(version)
	if err != nil {
		return err
	}
	for _, name := range unknownVariables(app.Model, os.Environ()) {
		config.Log.Warn("a variable is ignored, since no flag has its name: check its spelling", "variable", name)
	}
	if err := tuneRuntime(c.Memory, c.EdgeCache); err != nil {
		return err
	}
	if c.Follow != "" {
		return c.runFollower(ctx, app, config, hangUps)
	} else if c.ClusterListen != "" { // a lone node's events meet one collector, and have time to spare
		go spaceCollections(ctx)
	}
	if err = c.runNode(ctx, &config, hangUps); errors.As(err, new(node.MisnumberedError)) && ctx.Err() == nil {
		config.Log.Warn("starting again, since this folder had forgotten the node's last process")
		return c.runNode(ctx, &config, hangUps)
	}
	return err
}

func (c *serveCommand) runNode(ctx context.Context, config *node.Config, hangUps HangUps) error {
	n, err := node.Open(*config)
	if err != nil {
		return err
	}
	return runWithReloads(ctx, n.Run, hangUps, func() { c.reload(n, config) })
}

func runWithReloads(ctx context.Context, run func(context.Context) error, hangUps HangUps, reload func()) error {
	ended := make(chan error)
	go func() { ended <- run(ctx) }()
	for {
		select {
		case err := <-ended:
			return err
		case <-hangUps:
			reload()
		}
	}
}

func (c *serveCommand) config(version Version) (config node.Config, err error) {
	config = c.Config
	config.Version, config.Log = string(version), c.logger()
	config.MaxDisk, config.MaxKept = int64(c.MaxDisk), int64(c.MaxKept)
	for _, p := range c.TrustedProxies {
		config.TrustedProxies = append(config.TrustedProxies, p.Prefix)
	}
	switch {
	case (c.Follow == "") != (c.FollowKeyFile == ""):
		return config, errors.New("--follow and --follow-key-file need each other")
	case c.Follow != "" && c.ClusterListen != "":
		return config, errors.New("a follower is outside the cluster: give --follow or --cluster-listen, not both")
	case c.SweepInterval != 0 && c.SweepInterval < time.Second:
		return config, errors.New("--sweep-interval must be 0, or at least 1s")
	case c.BackupEvery != 0 && c.BackupEvery < time.Second:
		return config, errors.New("--backup-every must be 0, or at least 1s")
	case c.Retention < time.Second:
		return config, errors.New("--retention must be at least 1s")
	case c.RewriteAfter < time.Second || c.RewriteAfter > 10*time.Minute:
		return config, errors.New("--rewrite-after must lie between 1s and 10m")
	case c.FirstSeq < 0:
		return config, errors.New("--first-seq must lie between 1 and the microseconds since 2026 began")
	case !isRate(c.ExportRate, 0.2, 50):
		return config, errors.New("--plc-export-rate must lie between 0.2 and 50 requests a second; for no limit, give --plc-unlimited")
	case !isRate(c.LookupRate, 1, 1e6):
		return config, errors.New("--plc-lookup-rate must lie between 1 and 1000000 lookups a second")
	case min(c.DirectoryLag, c.RepairAfter) < 0 || min(c.MaxConsumers, c.MaxPerAddress) < 0:
		return config, errors.New("--directory-lag, --repair-after, --max-consumers and --max-per-address cannot be negative")
	}
	if config.Roles, err = model.ParseRoles(c.Roles); err != nil {
		return config, fmt.Errorf("--roles: %w", err)
	}
	if c.HostsFrom != "" {
		if config.HostsFrom, err = hostname.RelayURL(c.HostsFrom); err != nil {
			return config, fmt.Errorf("--hosts-from: %w", err)
		}
	}
	if c.TLSCert != "" {
		if config.Certificate, err = port.FollowCertificate(c.TLSCert, c.TLSKey, config.Log); err != nil {
			return config, fmt.Errorf("--tls-cert and --tls-key must name a PEM certificate and its key: %w", err)
		}
	}
	if err := c.addCluster(&config); err != nil {
		return config, err
	}
	config.Secrets, err = c.readSecrets(config.Log)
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
	return nil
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

// isRate takes 0 for the default.
func isRate(rate, least, most float64) bool { return rate == 0 || least <= rate && rate <= most }
