package state

import (
	"flag"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

var benchAccounts = flag.Int("accounts", 15_000_000, "accounts in BenchmarkMachine; each takes about 300 bytes of disk")

var benchMemory = flag.Int64("memory", 26<<10, "the process's budget in those benchmarks, in MiB")

type workload struct {
	name     string
	exponent float64
	// Claims in a batch, and the most batches in one Apply.
	batch, group int
	// restart opens the machine anew, and cold also drops its files from the page cache.
	restart, cold bool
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
		{name: "restart-uniform", batch: 400, group: 32, restart: true},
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
	size := p.readAll(b)
	if w.restart || w.cold {
		opening = p.restart(b, w.cold)
	}
	head := p.Summary().Bounds.Head
	b.ReportAllocs()
	stop := testkit.MeasureOps(b)
	entries := make(chan consensus.Entry, w.group)
	var tasks errgroup.Group
	before := bytesWritten(b)
	tasks.Go(func() error { return p.produce(w, b.N, entries) })
	p.applyAll(b, w, entries)
	require.NoError(b, tasks.Wait())
	stop()
	require.EqualValues(b, b.N, p.Summary().Bounds.Head-head, "every claim chains, so each must get a seq")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "claims/s")
	b.ReportMetric(float64(size)/1e9, "disk-GB")
	b.ReportMetric((bytesWritten(b)-before)/float64(b.N), "written-B/op")
	if w.restart || w.cold {
		b.ReportMetric(opening.Seconds(), "open-s")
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

// BenchmarkImport stores -accounts identities in no order, in pages as the directory gives them. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	const pageSize = 1000
	p, w := &population{rig: &rig{t: b}, dir: b.TempDir(), commits: make([]uint32, *benchAccounts)}, workload{group: 8}
	p.open(b)
	p.must(Command{Upgrade: model.NewestVersion})
	entries, index, before := make(chan consensus.Entry, w.group), p.Applied(), bytesWritten(b)
	stop := testkit.MeasureOps(b)
	go func() {
		defer close(entries)
		for first := 0; first < len(p.commits); first += pageSize {
			page := &Identities{Import: new(Import)}
			for i := first; i < min(first+pageSize, len(p.commits)); i++ {
				c := p.claimOf(p.scattered(i))
				page.Changes = append(page.Changes, IdentityChange{DID: c.DID, Identity: model.Identity{Host: hostName(c.Host), Key: c.Key}, Create: true})
			}
			index++
			entries <- consensus.Entry{Index: index, Data: (&Command{At: start, Identities: page}).Encode()}
		}
	}()
	p.applyAll(b, w, entries)
	p.apply(Command{At: start, Identities: &Identities{Import: &Import{Done: start.Unix()}}})
	stop()
	b.ReportMetric(p.restart(b, false).Seconds(), "open-s")
	b.ReportMetric((bytesWritten(b)-before)/1e9, "written-GB")
	b.ReportMetric(float64(p.readAll(b))/1e9, "disk-GB")
	for i := 0; i < len(p.commits); i += 997 {
		c := p.claimOf(i)
		require.Equal(b, model.Identity{Host: hostName(c.Host), Key: c.Key}, p.get(c.DID).Identity)
	}
	require.NoError(b, p.Close())
}

func bytesWritten(b *testing.B) float64 {
	self, err := procfs.Self()
	require.NoError(b, err)
	counts, err := self.IO()
	require.NoError(b, err)
	return float64(counts.WChar)
}
