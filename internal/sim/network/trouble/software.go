package trouble

import (
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/pds"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/record"
)

// softwareScripts are the ways of real hosts other than the reference one, and what a stream can leave out.
var softwareScripts = map[string]script{
	"software/null_since":    harmless(func(w *accounts.Write) { w.Omit.Since = true }),
	"software/no_prev":       refused(habit(func(w *accounts.Write) { w.Update, w.Omit.Prev = true, true })),
	"software/no_export":     broken(func(a *actor) { a.exportWith(refuseAllExports); busyGap(a) }),
	"software/slow_export":   broken(func(a *actor) { a.exportWith(beginLate); busyGap(a) }),
	"software/clock_step":    {target: layout.Account, timed: true, play: struck(stepClockBack)},
	"software/active_status": {target: layout.Account, timed: true, play: struck(spellActive)},

	"omission/busy_gap":    broken(busyGap),
	"omission/last_commit": {target: layout.Account, resync: true, play: lastly(func(a *actor) { a.commits(1, record.Unsent) })},
	"omission/status":      {target: layout.Account, play: lastly(loseActivation)},
	"omission/empty_host":  {target: layout.WholeHost, play: lastly(runEmpty)},
}

// refused is a strike whose own commits a relay may refuse.
func refused(strike func(*actor)) script {
	return broken(func(a *actor) { strike(a); a.forfeit() })
}

// lastly leaves the account quiet after the strike, so that only its host's list shows what happened.
func lastly(strike func(*actor)) func(*actor) {
	return func(a *actor) {
		a.warmUp()
		strike(a)
	}
}

func busyGap(a *actor) {
	gap(a)
	a.keepWriting(a.For)
}

// exportWith has every export of the account answered by an exporter.
func (a *actor) exportWith(answer exporter) {
	own := *a // exports run beside the script, and may come after it has ended
	a.edit(func(s *accounts.Session) {
		s.Export = func(w http.ResponseWriter, snapshot pds.Account, export repo.Export) {
			answer(&own, w, snapshot, export)
		}
	})
}

func refuseAllExports(_ *actor, w http.ResponseWriter, _ pds.Account, _ repo.Export) {
	http.Error(w, `{"error":"MethodNotImplemented"}`, http.StatusNotImplemented)
}

func beginLate(a *actor, w http.ResponseWriter, snapshot pds.Account, export repo.Export) {
	time.Sleep(a.For)
	a.export(w, snapshot, export)
}

func stepClockBack(a *actor) {
	for _, step := range []time.Duration{0, -5 * time.Second} {
		label := a.label(record.Must)
		label.At, label.Untimed = label.At.Add(step), true
		a.edit(func(s *accounts.Session) { s.Identity(label) })
	}
}

// spellActive also sends a forgery, which makes a relay ask for the status.
func spellActive(a *actor) {
	a.edit(func(s *accounts.Session) { s.SpellsActive = true })
	a.forge(forgeKey)
}

func runEmpty(a *actor) {
	a.host().SetMode(pds.Empty)
	a.sleep(a.For)
	a.host().SetMode(pds.Healthy)
}
