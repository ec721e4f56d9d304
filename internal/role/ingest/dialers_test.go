package ingest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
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
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/files"
)

// refusals runs readers, on one core's budget, against a network that refuses every dial.
type refusals struct {
	session     *session
	dead, other atomic.Int64 // dials
}

func newRefusals(slots int) *refusals {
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
	r.session = newSession(New(Config{Sockets: sockets, Control: control.NewClient(rpc.NewLone(), nil, nil), Outbound: out, Log: slog.New(slog.DiscardHandler)}))
	r.session.dialers = newDialers(1)
	return r
}

func (r *refusals) assign(t *testing.T, name string, count int, h model.Host) {
	for i := range count {
		h.ID, h.Name = model.HostID(len(r.session.hosts.byID)+1), fmt.Sprintf("%s%d.test", name, i)
		r.session.assign(t.Context(), h)
	}
	synctest.Wait()
}

func TestDeadHostsAreDialledSlowlyAndDelayNoOthers(t *testing.T) {
	const deadHosts, seconds = 2000, 3
	for name, c := range map[string]struct {
		cursor int64
		most   int
	}{
		"imported":    {model.Live, (seconds + 1) * (deadDials + doubtedSlotsPerCore*int(time.Second/slotTime))},
		"once worked": {7, deadHosts + (seconds+1)*deadDials},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRefusals(1 << 20)
				t.Cleanup(r.session.readers.Wait)
				r.assign(t, "dead", deadHosts, model.Host{Added: time.Now(), Position: model.StreamPosition{Cursor: c.cursor}})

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

func TestDeadHostsHoldNoSocketWhileTheyWaitToDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRefusals(100)
		t.Cleanup(r.session.readers.Wait)
		r.assign(t, "dead", 2000, model.Host{Added: time.Now(), Position: model.StreamPosition{Cursor: model.Live}})
		require.Empty(t, r.session.Warning())
		r.assign(t, "busy", 1, model.Host{Load: 1})
		require.EqualValues(t, 1, r.other.Load())
	})
}

func TestImportedHostsThatAnswerAreNotPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, imported := time.Now(), &newDialers(1)[stream.Imported]
		for range 30_000 {
			done, err := imported.turn(t.Context())
			require.NoError(t, err)
			done(false)
		}
		require.Zero(t, time.Since(began))
	})
}
