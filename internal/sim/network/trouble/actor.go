package trouble

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/pds"
	"driftwood.example/driftwood/internal/sim/record"
)

const (
	// lead is how long before its strike a victim starts writing, so that the relay knows it.
	lead = 500 * time.Millisecond
	// beat separates steps that a relay should see apart.
	beat = 100 * time.Millisecond
	// steadyRate is the commits a second of a victim that keeps writing.
	steadyRate = 10
)

// actor plays one strike. Its Account and Host say who acts next. After an error its waits return at once.
type actor struct {
	layout.Strike
	stage  *Stage
	script script
	ctx    context.Context
	start  time.Time
	err    error
	// generation is the key that signs the next commit, and skew the error of the host's clock.
	generation uint16
	skew       time.Duration
	// path is what its endpoints have after the host.
	path string
}

func (s *Stage) actor(ctx context.Context, strike layout.Strike, start time.Time) *actor {
	return &actor{Strike: strike, stage: s, script: scripts[strike.Name()], ctx: ctx, start: start}
}

// perform runs one part of a script, at a time from the start of the load.
func (a *actor) perform(at time.Duration, part func(*actor)) error {
	a.sleepUntil(a.start.Add(at))
	if a.err == nil {
		part(a)
	}
	if a.err != nil {
		return fmt.Errorf("misbehaviour %s: %w", a.Name(), a.err)
	}
	return nil
}

func (a *actor) strike() {
	if a.Target != layout.Directory {
		a.stage.Store.AddFault(record.Fault{Account: a.Account, Kind: a.Name(), At: a.start.Add(a.At).UnixMicro(), Resync: a.script.resync})
	}
	a.script.play(a)
}

// forfeit lets a #sync pass over the commits so far.
func (a *actor) forfeit() {
	a.stage.Store.AddFault(record.Fault{Account: a.Account, Kind: a.Name(), At: time.Now().UnixMicro(), Resync: true, Forfeit: uint64(a.snapshot().Rev)})
}

func (a *actor) host() *pds.Host { return a.stage.Store.Hosts[a.Host] }

func (a *actor) edit(change func(*accounts.Session)) { a.stage.Store.Edit(a.Host, a.Account, change) }

func (a *actor) snapshot() (r accounts.Replica) {
	a.edit(func(s *accounts.Session) { r = *s.Replica })
	return r
}

func (a *actor) restore(r accounts.Replica) {
	r.Host = a.Host
	a.edit(func(s *accounts.Session) { *s.Replica = r })
}

func (a *actor) sleep(d time.Duration) { a.sleepUntil(time.Now().Add(d)) }

func (a *actor) sleepUntil(moment time.Time) {
	if a.err == nil {
		a.err = SleepUntil(a.ctx, moment)
	}
}

// awaitStrike waits for the strike's own time.
func (a *actor) awaitStrike() { a.sleepUntil(a.start.Add(a.At)) }

// repeat calls step on a schedule of rate a second, for a time.
func (a *actor) repeat(rate float64, length time.Duration, step func()) {
	start := time.Now()
	for i := 0; a.err == nil && float64(i) < rate*length.Seconds(); i++ {
		a.sleepUntil(start.Add(time.Duration(float64(i) / rate * float64(time.Second))))
		step()
	}
}

func (a *actor) label(verdict record.Verdict) accounts.Label {
	now := time.Now()
	troubled := a.stage.DirectoryTroubled(now.Sub(a.start))
	return accounts.Label{At: now, Verdict: verdict, Untimed: !a.script.timed || troubled}
}

// write describes an ordinary commit, for a script to alter.
func (a *actor) write(verdict record.Verdict) accounts.Write {
	return accounts.Write{Label: a.label(verdict), Shape: a.stage.Shape, Skew: a.skew}
}

func (a *actor) commit(w accounts.Write) {
	a.edit(func(s *accounts.Session) {
		s.Key.Generation = a.generation
		s.Commit(w)
	})
}

// commits makes ordinary commits, one straight after another.
func (a *actor) commits(count int, verdict record.Verdict) {
	for range count {
		a.commit(a.write(verdict))
	}
}

func (a *actor) keepWriting(length time.Duration) {
	a.repeat(cmp.Or(a.Rate, steadyRate), length, func() { a.commits(1, record.Must) })
}

// warmUp starts the victim's chain, and waits for the strike.
func (a *actor) warmUp() {
	a.commits(2, record.Must)
	a.sleep(lead)
	a.awaitStrike()
}

// carryOn shows that the account is alive after the strike.
func (a *actor) carryOn() {
	for range 2 {
		a.sleep(beat)
		a.commits(1, record.Must)
	}
}

func (a *actor) announceStatus(verdict record.Verdict, status string) {
	a.edit(func(s *accounts.Session) { s.Account(a.label(verdict), status) })
}

// announceIdentity is only a hint, which a relay may drop.
func (a *actor) announceIdentity() {
	a.edit(func(s *accounts.Session) { s.Identity(a.label(record.May)) })
}

func (a *actor) announceHead(verdict record.Verdict) {
	a.edit(func(s *accounts.Session) { s.Sync(a.label(verdict)) })
}

// struck turns a strike on an account into a whole script: writing before it, and writing after it.
func struck(strike func(*actor)) func(*actor) {
	return func(a *actor) {
		a.warmUp()
		strike(a)
		a.carryOn()
	}
}
