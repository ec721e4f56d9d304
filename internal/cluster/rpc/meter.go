package rpc

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"driftwood.example/driftwood/internal/cluster/rpc/mux"
)

// A frame that yields is acknowledged at once from promptBytes on. To wait for the next request would look like a queue to its sender.
const promptBytes = 4 << 10

func newByteCounts() *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "driftwood_cluster_bytes_total", Help: "Bytes to and from other nodes, by call.",
	}, []string{"call", "way"})
}

// Metrics counts the bytes to and from other nodes.
func (n *Network) Metrics() prometheus.Collector { return n.bytes }

// meter counts one connection's bytes, for the metrics and for its peer's budget.
type meter struct {
	n      *Network
	socket limitable
	late   prometheus.Counter
	// dialled is the peer's address, at the end that dialled. The other end learns it from the first call.
	dialled    string
	tallies    sync.Map // *tally by callKind
	lateFrames atomic.Uint64

	// The connection's mutex guards the rest, until the connection has ended.
	peer   *peer
	yields bool
}

type callKind struct {
	method  string
	purpose Purpose
}

type tally struct {
	in, out prometheus.Counter
	peer    *peer
	yields  bool
	socket  limitable
	frames  atomic.Uint64 // that it has received
}

// Tally implements mux.Meter. Only this node's own names become labels.
func (m *meter) Tally(name string, tag mux.Tag) mux.Tally {
	method, from, _ := strings.Cut(name, " ")
	kind := callKind{method, Purpose(tag)}
	if t, known := m.tallies.Load(kind); known {
		return t.(*tally)
	}
	if m.dialled != "" {
		from = m.dialled
	} else if _, served := m.n.handlers.Load(method); !served {
		kind.method = "unknown"
	}
	purpose, known := purposes[kind.purpose]
	if !known {
		kind.purpose = 0
	}
	if m.peer == nil {
		m.peer = m.n.peers.join(from, m.socket)
	}
	if weight := weights[purpose.lane]; weight > 0 && !m.yields {
		m.yields = true
		m.peer.add(m.socket, weight)
	}
	label := kind.method + purpose.label
	t := &tally{in: m.n.bytes.WithLabelValues(label, "in"), out: m.n.bytes.WithLabelValues(label, "out"), peer: m.peer, yields: m.yields, socket: m.socket}
	m.tallies.Store(kind, t)
	return t
}

// Late implements mux.Meter.
func (m *meter) Late(bytes int) {
	m.late.Add(float64(bytes))
	m.lateFrames.Add(1)
}

// answers counts the frames that have come for a method, and for calls that had ended, which may have been its own.
func (m *meter) answers(method string) uint64 {
	frames := m.lateFrames.Load()
	for kind, t := range m.tallies.Range {
		if kind.(callKind).method == method {
			frames += t.(*tally).frames.Load()
		}
	}
	return frames
}

// Ended implements mux.Meter.
func (m *meter) Ended() {
	if m.peer != nil {
		m.n.peers.leave(m.peer, m.socket)
	}
}

func (t *tally) Received(bytes int) {
	t.in.Add(float64(bytes))
	t.frames.Add(1)
	if !t.yields {
		t.peer.passing(bytes)
	} else if bytes >= promptBytes {
		t.socket.Acknowledge()
	}
}

func (t *tally) Sent(bytes int) {
	t.out.Add(float64(bytes))
	if t.yields {
		t.peer.sending(bytes)
	} else {
		t.peer.passing(bytes)
	}
}
