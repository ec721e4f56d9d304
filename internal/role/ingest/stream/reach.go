package stream

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// LookInterval is how often a Reach is to be shown a Look.
	LookInterval = 125 * time.Millisecond
	// ProbeTimeout is how long a link has to show that it works.
	ProbeTimeout = 600 * time.Millisecond

	// These count looks.
	suspectLooks   = 2
	probeLooks     = 40 // between probes
	busyProbeLooks = 8  // the same, if the link was busy in between
	usualLooks     = 16
	unstoredLooks  = 12

	// A link that has lost one direction still brings a trickle, until each socket's window is full.
	trickle    = 1.0 / 4
	busyFrames = 16 // in a look
)

// Look is what a node has seen since the last one.
type Look struct {
	Frames   int64
	HasHosts bool
	Storing  uint64    // the batch that waits for the stores, or 0
	Head     model.Seq // the cluster's
}

// Reach decides whether a node is cut off from all its hosts, or from the stores. Heartbeats show neither.
type Reach struct {
	Outside, Stores Link

	last     Look
	usual    float64 // frames in a look
	unstored int
}

// Link is broken from a failed probe until it carries traffic again, or a probe succeeds.
// The probe tells a broken link from quiet hosts or slow disks.
type Link struct {
	suspected, sinceProbe, gap int
	broken                     bool
}

func (l *Link) observe(suspect, busy bool) {
	l.suspected, l.sinceProbe = l.suspected+1, l.sinceProbe+1
	if !suspect {
		l.suspected, l.broken = 0, false
	}
	if !suspect && busy {
		l.gap = min(l.gap, busyProbeLooks)
	}
}

// BeginProbe reports whether to probe the link now. The result goes to Probed, and looks go on meanwhile.
func (l *Link) BeginProbe() bool {
	if l.suspected < suspectLooks || l.sinceProbe < l.gap {
		return false
	}
	l.sinceProbe, l.gap = 0, probeLooks
	return true
}

// Probed takes the result of a probe. Any traffic since it began overrules a failure.
func (l *Link) Probed(reached bool) { l.broken = !reached && l.suspected > l.sinceProbe }

// Observe takes the next look.
func (r *Reach) Observe(look Look) {
	frames := float64(look.Frames)
	r.Outside.observe(frames <= r.usual*trickle && (look.HasHosts || r.Outside.broken), look.Frames >= busyFrames)
	r.usual += (frames - r.usual) / usualLooks

	waiting := look.Storing != 0 && look.Storing == r.last.Storing
	r.Stores.observe(waiting, true)
	switch {
	case !waiting:
		r.unstored = 0
	case look.Head > r.last.Head: // other nodes can store, so the fault is this one's
		r.unstored++
	}
	r.last = look
}

// Problem says why the node should read no hosts, or is empty.
func (r *Reach) Problem() string {
	switch {
	case r.Outside.broken:
		return "the hosts have fallen silent, and neither the last one heard nor the directory can be dialled"
	case r.Stores.broken:
		return "too few of the stores that are up answer this node"
	case r.unstored >= unstoredLooks:
		return "the stores take other nodes' batches, and not this one's"
	}
	return ""
}
