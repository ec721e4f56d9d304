// Package network runs one part of a simulated network: its hosts, their accounts' load and, in part 0, the directory.
package network

import (
	"context"
	"errors"
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// Options place one part in its network.
type Options struct {
	// Parts holds NAME:PORT of every part, in the same order for all. A part serves its ledger (and part 0 the directory)
	// on PORT, and its hosts on the ports after it. Empty means one part on free ports of localhost.
	Parts []string
	// Part is this part's index in Parts.
	Part int
	// Bind is the IP address to listen on. Empty means the address of the part's NAME.
	Bind string
	// Dir holds the replay window's overflow. Empty means the system's temporary folder.
	Dir string
	// Control, if set, serves the paths under /control/ on the part's own port.
	Control http.Handler
}

// Network is one running part. It is safe for concurrent use.
type Network struct{}

var errNotBuilt = errors.New("the simulated network is not built yet")

// Start listens on every port and writes the scenario's backlog. No load flows until Run.
func Start(ctx context.Context, s *scenario.Scenario, opts Options) (*Network, error) {
	return nil, errNotBuilt
}

// DirectoryURL is the URL to give a relay as its directory.
func (n *Network) DirectoryURL() string { return "" }

// Hosts returns the names of the hosts of all parts, largest first.
func (n *Network) Hosts() []string { return nil }

// Run sends the load and the misbehaviour, with time zero at start, and returns when both have ended. Hosts serve until Close.
func (n *Network) Run(ctx context.Context, start time.Time) error { return errNotBuilt }

// Stats returns this part's totals so far.
func (n *Network) Stats() record.Stats { return record.Stats{} }

// Ledger returns this part's truth so far.
func (n *Network) Ledger() *record.Ledger { return nil }

// Close stops every listener and connection.
func (n *Network) Close() error { return nil }

// FetchLedger gets the ledger of the part at NAME:PORT.
func FetchLedger(ctx context.Context, part string) (*record.Ledger, error) { return nil, errNotBuilt }

// FetchStats gets the totals of the part at NAME:PORT. It fails until that part has started.
func FetchStats(ctx context.Context, part string) (record.Stats, error) {
	return record.Stats{}, errNotBuilt
}
