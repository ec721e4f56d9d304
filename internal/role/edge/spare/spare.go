// Package spare decides what an edge with no consumers takes of the feed, and when an edge that has just begun is
// ready for a crowd. It does no I/O and reads no clock (journal/what-a-spare-holds.md).
package spare

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
)

// Crowd consumers are worth being ready for. A few would fetch what they have missed in a moment.
const Crowd = 100

// forgetAfter a spare last had to take less, its rests begin anew.
const forgetAfter = 2 * time.Minute

var rests = backoff.Doubling{First: time.Second, Most: time.Minute}

// Level is how much of the feed a spare takes.
type Level int

// The levels, from the most.
const (
	Frames Level = iota
	Records
	Nothing
)

// Selection is that of a level other than Nothing.
func (l Level) Selection() model.Selection {
	if l == Frames {
		return model.Selection{}
	}
	return model.Selection{}.Lean()
}

// Peer is what an edge tells of itself.
type Peer struct {
	Framed int  // its consumers that take frames
	Warm   bool // it is healthy, and has been for long enough to have what a crowd could have missed
}

// Wanted has proofs only if a crowd takes them. A few consumers of frames are busy, so they have missed little.
func Wanted(peers []Peer) Level {
	framed := 0
	for _, p := range peers {
		framed += p.Framed
	}
	if framed < Crowd {
		return Records
	}
	return Frames
}

// MayWait reports whether a cold edge may leave the crowd to the peers that it has asked. After a power cut none may.
func MayWait(peers []Peer) bool {
	warm := model.Count(peers, func(p Peer) bool { return p.Warm })
	return warm > 0 && 2*warm >= len(peers)
}

// Limit holds a spare to what it has room for, since its bytes are for nobody yet. The zero value is ready.
type Limit struct {
	most    Level
	changed time.Time
	rest    time.Duration
}

// Most is the most to take. It rises by a level after each rest.
func (l *Limit) Most(now time.Time) Level {
	if l.most > Frames && now.Sub(l.changed) >= l.rest {
		l.most, l.changed = l.most-1, now
	}
	return l.most
}

// Exceeded follows a level with which the feed has stayed behind.
func (l *Limit) Exceeded(now time.Time, taken Level) {
	if now.Sub(l.changed) > forgetAfter {
		l.rest = 0
	}
	*l = Limit{most: taken + 1, changed: now, rest: rests.Next(l.rest)}
}
