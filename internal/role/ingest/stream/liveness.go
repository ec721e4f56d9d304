package stream

import (
	"errors"
	"time"
)

const (
	// A host that was sending is pinged sooner than a quiet one, of which there are many.
	activeSilence = 3 * time.Second
	quietSilence  = 15 * time.Second
	pongTimeout   = 8 * time.Second
	// deafSilence ends a connection to a host that answers no pings, since a proxy may keep a dead one open.
	// One that has brought no event gets unbegunSilence, since a new one would begin the host's search again.
	deafSilence, unbegunSilence = 90 * time.Second, 10 * time.Minute
	// An event is backlog after lateAfter, unless the socket was empty for caughtUpAfter: then the host's clock is slow.
	lateAfter, caughtUpAfter = 5 * time.Second, 50 * time.Millisecond
)

// Why a connection is taken for dead.
var (
	ErrNoPong = errors.New("the host did not answer a ping")
	ErrSilent = errors.New("the host answers no pings, and has long been silent")
)

// Signs are what a connection shows while its reader is on the socket.
type Signs struct {
	Heard     time.Time // the last byte, or when the reader came back to the socket
	LastEvent time.Time
	Ponged    bool
	Begun     bool // the connection has brought an event
	Resumable bool // a new connection would miss nothing
}

// Liveness tells a quiet connection from a dead one. Some hosts never read their socket, so a missing pong
// ends one connection and no more, until the host gives one. A connection can die before its first.
type Liveness struct {
	// Spread is added to the silence of a quiet host, so that those dialled together are pinged apart.
	Spread  time.Duration
	pinged  time.Time
	answers bool
	deaf    bool // it has been cut for a missing pong
}

// Opened begins a connection.
func (l *Liveness) Opened() { l.pinged = time.Time{} }

// Check says whether to send a ping now, or why to close the connection.
func (l *Liveness) Check(signs Signs, now time.Time) (ping bool, dead error) {
	l.answers = l.answers || signs.Ponged
	allowed, silence := l.allowed(signs), now.Sub(signs.Heard)
	switch unanswered := l.pinged.After(signs.Heard); {
	case unanswered && (l.answers || signs.Resumable && !l.deaf) && now.Sub(l.pinged) > pongTimeout:
		l.answers, l.deaf = false, true // its software may have changed
		return false, ErrNoPong
	case unanswered && (silence > unbegunSilence || signs.Begun && silence > deafSilence):
		return false, ErrSilent
	case !unanswered && silence > allowed, l.pinged.IsZero() && !l.answers:
		l.pinged = now
		return true, nil
	}
	return false, nil
}

func (l *Liveness) allowed(signs Signs) time.Duration {
	if l.pinged.After(signs.LastEvent) || signs.LastEvent.IsZero() {
		return quietSilence + l.Spread
	}
	return activeSilence
}

// Due follows a Check, and returns the moment up to which more of them would ask for nothing, unless an event comes.
func (l *Liveness) Due(signs Signs) time.Time {
	if l.pinged.After(signs.Heard) {
		return l.pinged.Add(pongTimeout)
	}
	return signs.Heard.Add(l.allowed(signs))
}

// Late reports whether an event read now is backlog, after a wait on the socket.
func Late(sent, now time.Time, waited time.Duration) bool {
	return waited < caughtUpAfter && !sent.IsZero() && now.Sub(sent) > lateAfter
}
