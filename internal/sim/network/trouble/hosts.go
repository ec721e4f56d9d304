package trouble

import (
	"strings"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/pds"
	"driftwood.example/driftwood/internal/sim/record"
)

var hostScripts = map[string]script{
	"host/vanish":    outage(pds.Down),
	"host/half_open": outage(pds.Silent),
	"host/html":      outage(pds.Proxy),
	"host/replay":    outage(pds.IgnoresCursor),
	"host/flap":      {target: layout.Host, play: struck(flap)},
	"host/join_late": {target: layout.Host, prepare: setMode(pds.Down), play: joinLate, offer: offerUntilAccepted},
	"host/aliases":   {target: layout.Host, play: struck(func(a *actor) { a.keepWriting(a.For) }), offer: offerAliases},
	// Setting the mode again drops the stream, so that the relay comes back with a cursor.
	"host/resend_cursor": {target: layout.Host, prepare: setMode(pds.ResendsCursor), play: struck(setMode(pds.ResendsCursor))},
	"host/huge_seq": {
		target:  layout.Host,
		prepare: func(a *actor) { a.host().Restart(1<<53 + 1) },
		play:    struck(func(a *actor) { a.down(func() {}) }),
	},

	"host/relay":             {target: layout.WholeHost, prepare: setMode(pds.Relay), play: poseAsHost, offer: func(a *actor) { a.offerInVain(a.hostName()) }},
	"host/restart_seq":       {target: layout.WholeHost, resync: true, play: struck(restartSeq)},
	"host/backup":            {target: layout.WholeHost, resync: true, play: struck(restoreBackup)},
	"chain/lost_last_commit": {target: layout.WholeHost, resync: true, play: loseLastCommit},
}

func setMode(mode pds.Mode) func(*actor) { return func(a *actor) { a.host().SetMode(mode) } }

func outage(mode pds.Mode) script {
	return script{target: layout.Host, play: struck(func(a *actor) {
		a.host().SetMode(mode)
		a.keepWriting(a.For)
		a.host().SetMode(pds.Healthy)
	})}
}

func flap(a *actor) {
	const down, up = 2 * beat, 5 * beat
	for end := time.Now().Add(a.For); a.err == nil && time.Now().Before(end); {
		a.host().SetMode(pds.Down)
		a.keepWriting(down)
		a.host().SetMode(pds.Healthy)
		a.keepWriting(up)
	}
}

// down takes the host away for the length of the strike, and runs meanwhile at its start.
func (a *actor) down(meanwhile func()) {
	a.host().SetMode(pds.Down)
	meanwhile()
	a.sleep(a.For)
	a.host().SetMode(pds.Healthy)
}

// writeAfterReset leaves the new seq below the relay's cursor in even rounds, which gives FutureCursor.
// In odd rounds the new seq overtakes the cursor, and nothing but the events themselves shows the reset.
func (a *actor) writeAfterReset(lost int) { a.commits(1+a.Round%2*2*lost, record.Must) }

func restartSeq(a *actor) {
	const before = 8
	a.commits(before, record.Must)
	a.sleep(lead)
	a.down(func() {
		a.forfeit()
		a.host().Restart(1)
		a.writeAfterReset(before)
	})
}

func restoreBackup(a *actor) {
	const sinceBackup = 8
	backup, seq := a.snapshot(), a.host().NextSeq()
	a.commits(sinceBackup, record.Must)
	a.sleep(lead)
	a.down(func() {
		a.stage.Store.AddCutoff(record.Cutoff{
			Account: a.Account, After: uint64(backup.Rev), Through: uint64(a.snapshot().Rev), At: time.Now().UnixMicro(), Erased: true,
		})
		a.forfeit()
		a.host().Restart(seq)
		a.restore(backup)
		a.writeAfterReset(sinceBackup)
	})
}

// loseLastCommit lets an account's last commit leave the replay window unread. No later commit shows the gap.
func loseLastCommit(a *actor) {
	// A relay can miss only what follows a commit that it has read, so wait for one to be there, until the load ends.
	for end := a.start.Add(a.stage.Length); a.err == nil && time.Now().Before(end); a.sleep(beat) {
		if connected, _, _ := a.host().Connections(); connected {
			break
		}
	}
	a.warmUp()
	a.down(func() {
		a.commits(1, record.Must)
		a.forfeit()
		a.host().Trim()
	})
}

func poseAsHost(a *actor) {
	a.edit(func(s *accounts.Session) { s.Unreachable = true })
	a.awaitStrike()
	a.repeat(steadyRate, a.For, func() { a.commits(1, record.WrongHost) })
}

func joinLate(a *actor) {
	a.commits(2, record.Must)
	a.awaitStrike()
	a.host().SetMode(pds.Healthy)
	a.carryOn()
}

// offerUntilAccepted keeps asking for a while, as a host does whenever it writes.
func offerUntilAccepted(a *actor) {
	const attempts = 30
	for attempt := 1; a.err == nil; attempt++ {
		err := a.stage.RequestCrawl(a.ctx, a.hostName())
		if err == nil || attempt == attempts {
			a.err = err
			return
		}
		a.sleep(time.Second)
	}
}

// offerInVain makes a crawl request that a relay is free to refuse.
func (a *actor) offerInVain(name string) { _ = a.stage.RequestCrawl(a.ctx, name) }

// offerAliases offers the host under other spellings and, on localhost, under its other name.
func offerAliases(a *actor) {
	name := a.hostName()
	otherName := strings.NewReplacer("localhost:", "127.0.0.1:", "127.0.0.1:", "localhost:").Replace(name)
	for _, alias := range []string{strings.ToUpper(name), "http://" + name + "/", otherName} {
		a.offerInVain(alias)
	}
}
