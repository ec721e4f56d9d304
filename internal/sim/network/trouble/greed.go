package trouble

import (
	"cmp"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/record"
)

// greedScripts use only valid commits and identities, so nothing but their amount speaks against them.
var greedScripts = map[string]script{
	"greed/repeats":       {target: layout.WholeHost, play: struck(repeatOneCommit)},
	"greed/large_records": {target: layout.WholeHost, resync: true, play: writeLargeRecords},
	"greed/invented_host": {target: layout.Account, play: moveToNowhere},
	"deaf/no_pongs":       {target: layout.Host, prepare: func(a *actor) { a.host().IgnorePings() }, play: struck(func(a *actor) { a.sleep(a.For) })},
}

func (a *actor) largeWrite(verdict record.Verdict) accounts.Write {
	w := a.write(verdict)
	w.Shape = repo.Shape{Ops: 1, RecordBytes: int(min(cmp.Or(a.Size, maxRecordBytes), maxRecordBytes)) - 1000}
	return w
}

func repeatOneCommit(a *actor) {
	var held frame.Frame
	w := a.largeWrite(record.Must)
	w.Hold = &held
	a.commit(w)
	a.repeat(cmp.Or(a.Rate, floodRate), a.For, func() { a.host().Append(held) })
}

// writeLargeRecords may be delayed beyond the end of the run.
func writeLargeRecords(a *actor) {
	a.edit(func(s *accounts.Session) { s.Unreachable = true })
	a.awaitStrike()
	end := time.Now().Add(a.For)
	a.repeat(cmp.Or(a.Rate, floodRate), a.For, func() {
		if time.Now().Before(end) {
			a.commit(a.largeWrite(record.May))
		}
	})
}

// moveToNowhere names a loopback address on which nothing listens.
func moveToNowhere(a *actor) {
	a.commits(1, record.May)
	a.edit(func(s *accounts.Session) { s.Unreachable = true })
	a.sleep(lead)
	a.awaitStrike()
	a.publish(fmt.Sprintf("127.%d.%d.%d:11501", 252+a.Round>>16%3, a.Round>>8&255, a.Round&255), a.snapshot().Rev)()
}
