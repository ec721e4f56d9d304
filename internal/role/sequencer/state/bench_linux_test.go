package state

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/test/testkit"
)

var benchAccounts = flag.Int("accounts", 15_000_000, "accounts in BenchmarkMachine; each takes about 200 bytes of disk")

type workload struct {
	name     string
	exponent float64
	// Claims in a batch, and the most batches in one Apply.
	batch, group int
	cold         bool
	// query asks for each account first, as ingest does when its own cache is cold.
	query bool
}

// BenchmarkMachine counts one operation for each claim, which it makes, encodes,
// decodes and applies. Give it a count, such as -benchtime 2000000x. The cases share
// one state, so the later ones meet the levels and compactions that the earlier left.
func BenchmarkMachine(b *testing.B) {
	p := newPopulation(b, *benchAccounts)
	for _, w := range []workload{
		{name: "warm-uniform", batch: 400, group: 32},
		{name: "warm-zipf", exponent: 0.8, batch: 400, group: 32},
		{name: "warm-zipf-query", exponent: 0.8, batch: 400, group: 32, query: true},
		{name: "warm-zipf-small", exponent: 0.8, batch: 15, group: 1},
		{name: "cold-uniform", batch: 400, group: 32, cold: true},
		{name: "cold-zipf", exponent: 0.8, batch: 400, group: 32, cold: true},
		{name: "cold-zipf-query", exponent: 0.8, batch: 400, group: 32, cold: true, query: true},
	} {
		b.Run(w.name, func(b *testing.B) {
			if b.N > 1 {
				p.measure(b, w)
			}
		})
	}
}

func (p *population) measure(b *testing.B, w workload) {
	var opening time.Duration
	p.preloading.Wait()
	size := p.readAll(b)
	if w.cold {
		opening = p.restartCold(b)
	}
	head := p.Summary().Bounds.Head
	b.ReportAllocs()
	stop := testkit.MeasureOps(b)
	entries := make(chan consensus.Entry, w.group)
	var tasks errgroup.Group
	began, preloaded := time.Now(), make(chan time.Duration, 1)
	go func(m *Machine) { m.preloading.Wait(); preloaded <- time.Since(began) }(p.Machine)
	tasks.Go(func() error { return p.produce(w, b.N, entries) })
	p.applyAll(b, w, entries)
	require.NoError(b, tasks.Wait())
	stop()
	require.EqualValues(b, b.N, p.Summary().Bounds.Head-head, "every claim chains, so each must get a seq")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "claims/s")
	b.ReportMetric(float64(size)/1e9, "disk-GB")
	if w.cold {
		b.ReportMetric(opening.Seconds(), "open-s")
		b.ReportMetric((<-preloaded).Seconds(), "preload-s")
	}
}

func (p *population) produce(w workload, claims int, entries chan<- consensus.Entry) error {
	type queried struct {
		entry consensus.Entry
		done  chan error
	}
	pending, index := make(chan queried, w.group), p.Applied()
	go func() {
		defer close(pending)
		for ; claims > 0; claims -= w.batch {
			index++
			c := Command{At: start, Batch: p.nextBatch(min(claims, w.batch), w.exponent)}
			next := queried{consensus.Entry{Index: index, Data: c.Encode()}, make(chan error, 1)}
			if w.query {
				go func() { next.done <- p.query(&c) }()
			} else {
				next.done <- nil
			}
			pending <- next
		}
	}()
	defer close(entries)
	for next := range pending {
		if err := <-next.done; err != nil {
			return err
		}
		entries <- next.entry
	}
	return nil
}

func (p *population) query(c *Command) error {
	_, err := p.Accounts(c.appendDIDs(nil))
	return err
}

// applyAll applies what has gathered, and syncs as often as a node does.
func (p *population) applyAll(b *testing.B, w workload, entries <-chan consensus.Entry) {
	var syncs errgroup.Group
	syncs.SetLimit(1)
	sync := func() error { _, err := p.Sync(); return err }
	unsynced := 0
	for first := range entries {
		group := []consensus.Entry{first}
		for len(group) < w.group && len(entries) > 0 {
			group = append(group, <-entries)
		}
		require.NoError(b, p.Apply(group))
		unsynced += len(group) * len(first.Data)
		if unsynced >= core.DefaultRetention.SyncEvery && syncs.TryGo(sync) {
			unsynced = 0
		}
	}
	require.NoError(b, syncs.Wait())
}
