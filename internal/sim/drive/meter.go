package drive

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/pace"
)

const (
	meterEvery = 500 * time.Millisecond
	// scrapeGap spaces out the scrapes of a large relay. Each makes its node ask the leader about all the others.
	scrapeGap = 40 * time.Millisecond
)

// cpuSeconds is the CPU time of all nodes, and of the edges among them.
type cpuSeconds struct{ all, edges float64 }

// reading sets the relay's CPU time beside the work that it had done.
type reading struct {
	cpu            cpuSeconds
	commits, bytes int64
	crossed        int64 // between zones
}

// meter follows the CPU time and memory of the relay's nodes, across their restarts.
type meter struct {
	nodes []launch.Member

	mu   sync.Mutex
	cpu  cpuSeconds
	last []float64
	peak []int64
	// largest holds the memory of the largest node, by Unix second. A reading stands until the next.
	largest map[int64]int64
	readAt  int64
}

func startMeter(ctx context.Context, nodes []launch.Member, every time.Duration) *meter {
	m := &meter{nodes: nodes, last: make([]float64, len(nodes)), peak: make([]int64, len(nodes)), largest: map[int64]int64{}}
	go func() {
		for pace.Sleep(ctx, every) == nil {
			m.read(ctx)
		}
	}()
	return m
}

func (r *run) meterInterval() time.Duration {
	if r.cluster != nil { // its nodes are not scraped
		return meterEvery
	}
	return max(meterEvery, time.Duration(len(r.nodes))*scrapeGap)
}

// read measures every node that answers, and returns the CPU time so far.
func (m *meter) read(ctx context.Context) cpuSeconds {
	m.mu.Lock()
	defer m.mu.Unlock()
	usages, _ := gather(m.nodes, func(node launch.Member) (admin.Usage, error) { return node.Measure(ctx) })
	now := time.Now().Unix()
	for second := m.readAt + 1; m.readAt > 0 && second < now; second++ {
		m.largest[second] = m.largest[m.readAt]
	}
	m.readAt = now
	for i, usage := range usages {
		if usage.Memory == 0 {
			continue
		}
		spent := usage.CPU - m.last[i]
		if spent < 0 { // it has restarted
			spent = usage.CPU
		}
		m.cpu.all += spent
		if m.nodes[i].Edge {
			m.cpu.edges += spent
		}
		m.last[i], m.peak[i], m.largest[now] = usage.CPU, max(m.peak[i], usage.Memory), max(m.largest[now], usage.Memory)
	}
	return m.cpu
}

func (m *meter) peaks() []int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.peak)
}

func (m *meter) bySecond() map[int64]int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.largest)
}

// largestBetween returns the most memory that one node had between two Unix seconds.
func (m *meter) largestBetween(from, to int64) (most int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for second := from; second < to; second++ {
		most = max(most, m.largest[second])
	}
	return most
}
