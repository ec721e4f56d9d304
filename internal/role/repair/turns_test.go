package repair

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/stream"
)

func TestEveryConnectedHostHasItsTurn(t *testing.T) {
	for hosts, turns := range map[int]int{1: 1, 1999: 1, 3300: 2, 9300: 4, 200_000: 4} {
		for id := range model.HostID(20) {
			looks := 0
			for scan := 7; scan < 7+turns; scan++ {
				if !sitsOut(id, scan, hosts) {
					looks++
				}
			}
			require.Equal(t, 1, looks, "host %d of %d", id, hosts)
		}
	}
}

func TestEverySilentHostHasItsTurn(t *testing.T) {
	for hosts := 1; hosts < 10_000; hosts += 100 {
		for id, away := model.HostID(hosts), 0; id < model.HostID(hosts)+30; id++ {
			if away++; !sitsOut(id, 0, hosts) && !sitsOutIfSilent(id, 0, hosts) { // a later id stands for a later scan
				away = 0
			}
			require.Less(t, away, mostTurns, "of %d hosts", hosts)
		}
	}
}

// outdated are streams on which each host calls our cursor outdated, at its own moment. Ingest soon replaces that connection, and the sign goes with it.
type outdated struct {
	Streams
	began time.Time
}

func (o outdated) IsSilent(id model.HostID) bool {
	p, _ := o.Progress(id)
	return !p.Outdated
}

func (o outdated) Progress(id model.HostID) (p model.StreamProgress, ok bool) {
	p.Opened = o.began.Add(10*time.Second + time.Duration(id)*time.Millisecond)
	age := time.Since(p.Opened)
	p.Connected, p.Read, p.Outdated = true, 10, age >= 0 && age < stream.ProvisionalSilence
	p.Echoes = p.Outdated
	return p, true
}

func TestNoTurnComesTooLateForAnOutdatedCursor(t *testing.T) {
	for _, hosts := range []model.HostID{scannedTogether - 1, 2 * mostTurns * scannedTogether} {
		synctest.Test(t, func(t *testing.T) {
			streams := outdated{began: time.Now()}
			r := New(Config{Streams: func() Streams { return streams }})
			r.sweepStarts = rate.NewLimiter(0, 0) // so that they stay due
			for id := range hosts {
				r.Watch(model.Host{ID: id})
			}
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			require.NoError(t, r.Run(ctx))
			missed := slices.DeleteFunc(r.watched(), func(h *host) bool { return h.sweeps.Due(time.Now()) })
			require.Zero(t, len(missed), "of %d hosts", hosts)
		})
	}
}
