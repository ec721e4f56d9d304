package launch

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// layOutFollowers gives each a zone of its own, and a proxy to what it follows. Port is the last that was taken.
func (c *Cluster) layOutFollowers(opts Options, port *int) error {
	for i, f := range opts.Scenario.Relay.Followers {
		public, err := freeAddress(port)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		name, secure := fmt.Sprint("follower", i), opts.Scenario.Network.TLS
		n := &node{
			Node: admin.Node{URL: certs.URL(public, secure)}, name: name, public: public,
			group: scenario.NodeGroup{Zone: name, RoundTrip: f.RoundTrip, Cores: f.Cores},
			data:  filepath.Join(opts.Data, name), log: filepath.Join(opts.Logs, name+".log"),
		}
		n.command = append([]string{
			opts.Binary, "serve", "--data", n.data, "--listen", public, "--follow", certs.URL(listener.Addr().String(), secure), "--follow-key-file", n.keyFile(),
		}, f.Flags...)
		parents := c.withRole("edge")
		if f.Behind != nil {
			parents = c.followers[*f.Behind:][:1]
		}
		c.followers, c.listeners = append(c.followers, n), append(c.listeners, listener)
		go c.links.balance(listener, n, parents, i)
	}
	return nil
}

func (n *node) keyFile() string { return n.data + ".key" }

// balance passes a follower's connections to its parents in turn, until the listener closes.
func (l *links) balance(listener net.Listener, follower *node, parents []*node, turn int) {
	for ; ; turn++ {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		parent := parents[turn%len(parents)]
		if callee, err := net.Dial("tcp", parent.public); err != nil {
			caller.Close()
		} else {
			far := &node{group: scenario.NodeGroup{Zone: parent.group.Zone}} // a cut of the parent is one from its own peers
			go l.carry(callee, caller, true, func() (_, _ *node) { return follower, far })
			go l.carry(caller, callee, true, func() (_, _ *node) { return far, follower })
		}
	}
}

// startFollowers gives them none of the cluster's secrets.
func (c *Cluster) startFollowers(ctx context.Context, opts Options, env []string) error {
	for _, n := range c.followers {
		var key string
		err := pace.Retry(ctx, initLimit, func() (err error) { key, err = c.nodes[0].AddFollowersKey(ctx, n.name); return err })
		if err == nil {
			err = os.WriteFile(n.keyFile(), []byte(key), 0o600)
		}
		if err != nil {
			return fmt.Errorf("make a key for %s: %w", n.name, err)
		}
		n.command, n.died = slices.DeleteFunc(slices.Concat(n.command, c.tlsFlags), func(arg string) bool { return arg == "--private-hosts-tls" }), opts.Died
		n.env = slices.DeleteFunc(slices.Clone(env), func(v string) bool { return strings.HasPrefix(v, "DRIFTWOOD_") || strings.HasPrefix(v, "AWS_") })
	}
	for _, n := range c.followers {
		if err := n.start(); err != nil {
			return err
		} else if err := n.awaitFollowing(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) awaitFollowing(ctx context.Context) error {
	return pace.Retry(ctx, recoveryLimit, func() error { return n.Health(ctx) })
}

// Followers returns their URLs in order.
func (c *Cluster) Followers() (urls []string) {
	for _, n := range c.followers {
		urls = append(urls, n.URL)
	}
	return urls
}
