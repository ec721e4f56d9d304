package ingest

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"driftwood.example/driftwood/internal/cluster/model"
)

// traffic counts what a host has sent since its last report. It is safe for concurrent use.
type traffic struct {
	events, bytes, late atomic.Int64
	inARow              atomic.Int64 // refusals, whatever the report

	mu      sync.Mutex
	refused int64
	labels  []string
}

func (t *traffic) read(bytes int, late bool) {
	t.events.Add(1)
	t.bytes.Add(int64(bytes))
	if late {
		t.late.Add(1)
	}
}

func (t *traffic) refuse(label string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refused++
	t.inARow.Add(1)
	if !slices.Contains(t.labels, label) {
		t.labels = append(t.labels, label)
	}
}

// moveTo completes the host's next report, and starts to count anew.
func (t *traffic) moveTo(report model.HostReport) model.HostReport {
	t.mu.Lock()
	defer t.mu.Unlock()
	report.Sent = model.Traffic{Late: t.late.Swap(0), Events: t.events.Swap(0), Bytes: t.bytes.Swap(0), Refused: t.refused}
	report.RefusedFor, report.RefusedInARow = strings.Join(t.labels, " "), t.inARow.Load()
	t.refused, t.labels = 0, nil
	return report
}
