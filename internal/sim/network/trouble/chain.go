package trouble

import (
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/pds"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/record"
)

var chainScripts = map[string]script{
	"chain/gap":          broken(gap),
	"chain/rewind":       broken(rewind),
	"chain/out_of_order": broken(outOfOrder),
	"chain/sync":         broken(func(a *actor) { a.commits(1, record.Unsent); a.announceHead(record.Must) }),

	"status/deactivate":           {target: layout.Account, play: struck(deactivate)},
	"status/lost_activation":      broken(loseActivation),
	"status/write_while_inactive": broken(writeWhileInactive),

	"export/missing_blocks": badExport(1, exportWhileWriting),
	"export/trickle":        badExport(1, trickle),
	"export/break_off":      badExport(1, breakOff),
	"export/rate_limit":     badExport(2, refuseExport),
}

// broken is a strike on an account after which a relay may need a #sync, and can deliver every commit that was sent.
func broken(strike func(*actor)) script {
	return script{target: layout.Account, resync: true, play: struck(strike)}
}

func gap(a *actor) { a.commits(1+a.Round%3, record.Unsent) }

func rewind(a *actor) {
	before := a.snapshot()
	a.commits(2, record.Must)
	a.sleep(lead)
	a.restore(before)
	if a.Round%2 == 1 {
		a.announceHead(record.May)
	}
	a.sleep(a.For)
}

func outOfOrder(a *actor) {
	first := a.write(record.Must)
	first.Hold = new(frame.Frame)
	a.commit(first)
	a.commits(1, record.Must)
	a.edit(func(s *accounts.Session) { s.Send(*first.Hold) })
}

func deactivate(a *actor) {
	a.announceStatus(record.Must, "deactivated")
	a.sleep(a.For)
	a.announceStatus(record.Must, "")
}

func loseActivation(a *actor) {
	a.announceStatus(record.Must, "deactivated")
	a.sleep(a.For)
	a.edit(func(s *accounts.Session) { s.Status = "" })
}

func writeWhileInactive(a *actor) {
	a.announceStatus(record.Must, "deactivated")
	a.commits(1, record.May)
	a.sleep(a.For)
	// A relay that asked the host about the commit may have learnt of this already.
	a.announceStatus(record.May, "")
}

type exporter func(a *actor, w http.ResponseWriter, snapshot pds.Account, export repo.Export)

// badExport makes a gap, so that the relay fetches the repository, and spoils its first attempts.
func badExport(attempts int32, spoil exporter) script {
	return broken(func(a *actor) {
		var asked atomic.Int32
		a.exportWith(func(a *actor, w http.ResponseWriter, snapshot pds.Account, export repo.Export) {
			if asked.Add(1) <= attempts {
				spoil(a, w, snapshot, export)
			} else {
				a.export(w, snapshot, export)
			}
		})
		gap(a)
	})
}

func (a *actor) export(w io.Writer, snapshot pds.Account, export repo.Export) {
	a.stage.Store.Shared.WriteExport(w, snapshot, export)
}

// exportWhileWriting loses the block that a commit replaces during the export.
func exportWhileWriting(a *actor, w http.ResponseWriter, snapshot pds.Account, export repo.Export) {
	a.commits(1, record.Must)
	export.WithoutRoot = true
	a.export(w, snapshot, export)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

// trickle sends a few bytes each beat for the length of the strike, and then the rest.
func trickle(a *actor, w http.ResponseWriter, snapshot pds.Account, export repo.Export) {
	const dropBytes = 64
	end := time.Now().Add(a.For)
	a.export(writerFunc(func(b []byte) (int, error) {
		for drop := range slices.Chunk(b, dropBytes) {
			if _, err := w.Write(drop); err != nil {
				return 0, err
			}
			if time.Now().Before(end) {
				if err := http.NewResponseController(w).Flush(); err != nil {
					return 0, err
				}
				time.Sleep(beat)
			}
		}
		return len(b), nil
	}), snapshot, export)
}

func breakOff(a *actor, w http.ResponseWriter, snapshot pds.Account, export repo.Export) {
	a.export(writerFunc(func(b []byte) (int, error) {
		// The connection is about to be broken, so their failure changes nothing.
		_, _ = w.Write(b[:len(b)/2])
		_ = http.NewResponseController(w).Flush()
		return 0, io.ErrShortWrite
	}), snapshot, export)
}

func refuseExport(_ *actor, w http.ResponseWriter, _ pds.Account, _ repo.Export) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, "too many requests", http.StatusTooManyRequests)
}
