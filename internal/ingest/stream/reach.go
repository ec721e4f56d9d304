package stream

import (
	"time"

	"driftwood.example/driftwood/internal/model"
)

const (
	// LookInterval is how often a Reach is to be shown a Look.
	LookInterval = 125 * time.Millisecond
	// These count looks.
	silentLooks   = 2
	dialLooks     = 40
	unstoredLooks = 12
)

// Look is what a node has seen since the last one.
type Look struct {
	Heard, HasHosts bool
	Storing         uint64    // the batch that waits for the stores, or 0
	Head            model.Seq // the cluster's
}

// Reach decides whether a node is cut off from all its hosts, or from the stores. Heartbeats show neither.
type Reach struct {
	last               Look
	silent, untilDial  int
	unstored           int
	outsideUnreachable bool
}

// Observe reports whether to dial the outside now, which tells quiet hosts from a broken link.
func (r *Reach) Observe(look Look) (dial bool) {
	switch {
	case look.Storing == 0 || look.Storing != r.last.Storing:
		r.unstored = 0
	case look.Head > r.last.Head: // other nodes can store, so the fault is this one's
		r.unstored++
	}
	r.last, r.silent, r.untilDial = look, r.silent+1, r.untilDial-1
	if look.Heard {
		r.silent, r.outsideUnreachable = 0, false
	}
	return r.silent >= silentLooks && r.untilDial <= 0 && (look.HasHosts || r.outsideUnreachable)
}

// Dialled takes the result of a dial.
func (r *Reach) Dialled(reached bool) {
	r.outsideUnreachable, r.untilDial = !reached, dialLooks
}

// Problem says why the node should read no hosts, or is empty.
func (r *Reach) Problem() string {
	switch {
	case r.outsideUnreachable:
		return "no host is heard, and the directory cannot be dialled"
	case r.unstored >= unstoredLooks:
		return "the stores take other nodes' batches, and not this one's"
	}
	return ""
}
