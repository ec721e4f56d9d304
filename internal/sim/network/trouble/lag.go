package trouble

import (
	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/record"
)

// lagScripts set a host's stream and its other answers apart in time. Neither loses anything.
var lagScripts = map[string]script{
	"lag/late_stream": {target: layout.WholeHost, play: struck(delayStream)},
	"lag/stale_head":  broken(answerFromCache),
}

// delayStream also sends a forgery, which makes a relay ask for the head while the stream is late.
func delayStream(a *actor) {
	a.host().DelayStream(a.For)
	a.forge(forgeKey)
	a.keepWriting(2 * a.For)
	a.host().DelayStream(0)
}

// answerFromCache makes a gap, and goes on naming the head from before it.
func answerFromCache(a *actor) {
	cached := a.snapshot().Repo
	a.edit(func(s *accounts.Session) { s.Cached = &cached })
	gap(a)
	a.commits(3, record.Must)
	a.sleep(a.For)
	a.edit(func(s *accounts.Session) { s.Cached = nil })
}
