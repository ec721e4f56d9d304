package launch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/pace"
)

// Spread is a relay with one node on each of several machines. Its password and secret come from the environment.
type Spread struct {
	cluster Cluster
	opts    Options
	names   []string
}

// NewSpread places the scenario's nodes on the machines with these names. Each uses port, and the next for its peers.
func NewSpread(opts Options, names []string, port int) *Spread {
	s := &Spread{opts: opts, names: names}
	for i, group := range opts.Scenario.Relay.EachNode() {
		public, peers := net.JoinHostPort(names[i], strconv.Itoa(port)), net.JoinHostPort(names[i], strconv.Itoa(port+1))
		s.cluster.nodes = append(s.cluster.nodes, &node{
			Node: admin.Node{URL: certs.URL(public, opts.Scenario.Network.TLS)}, group: group,
			public: public, listen: peers, advertise: peers, data: filepath.Join(opts.Data, fmt.Sprint("relay", i)),
		})
	}
	return s
}

// Members returns the nodes in order.
func (s *Spread) Members() []Member { return s.cluster.Members() }

// environment writes the certificates of node i, if the scenario needs them.
func (s *Spread) environment(i int) ([]string, error) {
	if !s.opts.Scenario.Network.TLS {
		return os.Environ(), nil
	}
	dir := filepath.Join(s.opts.Data, fmt.Sprint("certs", i))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	files, err := certs.Write(dir, s.names[i])
	s.cluster.tlsFlags = files.Flags()
	return append(os.Environ(), files.Env()), err
}

// Become replaces this process with node i, so that a signal reaches the relay itself.
func (s *Spread) Become(i int, extraFlags []string) error {
	env, err := s.environment(i)
	if err != nil {
		return err
	}
	n := s.cluster.nodes[i]
	cmd := exec.Cmd{Env: slices.Concat(env, assignments(s.opts.Scenario.Relay.Env), assignments(n.group.Env))}
	return syscall.Exec(s.opts.Binary, append(s.cluster.commandOf(n, s.opts), extraFlags...), cmd.Environ())
}

// Create makes the nodes a cluster, once they are up.
func (s *Spread) Create(ctx context.Context) error {
	if len(s.cluster.nodes) == 1 {
		return nil
	}
	env, err := s.environment(0)
	if err != nil {
		return err
	}
	// The machines may be started minutes apart.
	const patience = 4
	for range patience {
		if err = s.cluster.create(ctx, s.opts.Binary, env); !errors.Is(err, pace.ErrGaveUp) {
			break
		}
	}
	return err
}
