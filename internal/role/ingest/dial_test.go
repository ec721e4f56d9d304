package ingest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/files"
)

// refusals runs readers, on one core's budget, against a network that refuses every dial.
type refusals struct {
	pipeline    *pipeline
	hosts       model.HostID
	dead, other atomic.Int64 // dials
}

func newRefusals(t *testing.T, slots int) *refusals {
	r := new(refusals)
	out := outbound.New(outbound.Config{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "dead") {
			r.dead.Add(1)
		} else {
			r.other.Add(1)
		}
		return nil, errors.New("refused")
	}})
	sockets, _ := files.Budget{Streams: slots, Hosts: slots}.NewSlots()
	r.pipeline = newPipeline(New(Config{Net: rpc.NewLone(), Sockets: sockets, Watcher: &cluster{watched: map[model.HostID]bool{}}, Control: control.NewClient(rpc.NewLone(), nil, nil), Outbound: out, Log: slog.New(slog.DiscardHandler)}))
	r.pipeline.paces = newPaces(1)
	r.pipeline.readers.Go(func() { _ = r.pipeline.dialSleepers(t.Context()) })
	t.Cleanup(r.pipeline.readers.Wait)
	return r
}

func (r *refusals) assign(t *testing.T, name string, count int, h model.Host) {
	for i := range count {
		r.hosts++
		h.ID, h.Name = r.hosts, fmt.Sprintf("%s%d.test", name, i)
		r.pipeline.assign(t.Context(), h)
	}
	synctest.Wait()
}

func TestDeadHostsAreDialledSlowlyAndDelayNoOthers(t *testing.T) {
	const seconds = 3
	for name, c := range map[string]struct {
		cursor      int64
		hosts, most int
	}{
		"imported":    {model.Live, 6000, seconds*unprovenDials + (seconds+3)*deadDials},
		"once worked": {7, 2000, 2000 + (seconds+1)*deadDials},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRefusals(t, 1<<20)
				r.assign(t, "dead", c.hosts, model.Host{Added: time.Now(), Position: model.StreamPosition{Cursor: c.cursor}})

				r.assign(t, "busy", 1, model.Host{Load: 1})
				time.Sleep(seconds * time.Second)
				require.Less(t, int(r.dead.Load()), c.most)
				require.Greater(t, int(r.other.Load()), 7, "a host that has just failed is tried again and again")

				before := r.other.Load()
				r.assign(t, "moved", 2000, model.Host{Position: model.StreamPosition{Cursor: model.Live}})
				require.EqualValues(t, before+2000, r.other.Load(), "another node's hosts are dialled at once")
			})
		})
	}
}

func TestHostsThatMovedAwayDelayNoDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRefusals(t, 1<<20)
		r.assign(t, "dead", 2000, model.Host{})
		time.Sleep(time.Second)
		for id := range r.hosts {
			r.pipeline.dismiss(id + 1)
		}
		r.assign(t, "quiet", 1, model.Host{})
		time.Sleep(time.Second)
		require.Greater(t, int(r.other.Load()), 3)
	})
}

func TestDeadHostsHoldNoSocketWhileTheyWaitToDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRefusals(t, 100)
		r.assign(t, "dead", 2000, model.Host{Added: time.Now(), Position: model.StreamPosition{Cursor: model.Live}})
		require.Empty(t, r.pipeline.Warning())
		r.assign(t, "busy", 1, model.Host{Load: 1})
		require.EqualValues(t, 1, r.other.Load())
	})
}

func TestAnOfflineHostTakesNoGoroutineAndUnderAKilobyte(t *testing.T) {
	const hosts = 10_000
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	synctest.Test(t, func(t *testing.T) {
		r := newRefusals(t, 1<<20)
		before, goroutines := heap(), runtime.NumGoroutine()
		r.assign(t, "dead", hosts, model.Host{Added: time.Now(), Position: model.StreamPosition{Cursor: model.Live}})
		time.Sleep(hosts / unprovenDials * time.Second)
		require.Greater(t, int(r.dead.Load()), hosts)
		require.Less(t, runtime.NumGoroutine(), goroutines+100)
		require.Less(t, (heap()-before)/hosts, 1000)
	})
}
