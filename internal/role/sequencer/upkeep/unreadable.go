package upkeep

import (
	"context"
	"maps"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// unreadableTime is for how long an object must fail before the operator is asked about it.
const unreadableTime = 10 * time.Second

// failing is when reads of an object have failed, with no pause of recentLoss.
type failing struct{ first, last time.Time }

// UnreadableInArchive answers control.UnreadableInArchive.
func (l *Leader) UnreadableInArchive(_ context.Context, name *model.Segment) (*control.None, error) {
	s, now := l.State.Object(name), l.Now()
	if s.ID != name.ID || model.IsKeptObject(s.Last) {
		return &control.None{}, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.losses.unreadable == nil {
		l.losses.unreadable = map[model.ExtentID]failing{}
	}
	maps.DeleteFunc(l.losses.unreadable, func(_ model.ExtentID, f failing) bool { return now.Sub(f.last) >= recentLoss })
	f, known := l.losses.unreadable[s.ID]
	f.last = now
	if !known {
		f.first = now
	}
	l.losses.unreadable[s.ID] = f
	if now.Sub(f.first) >= unreadableTime {
		l.losses.note(l.State, &control.TaskRequest{Lost: model.SeqRange{After: s.After, Last: s.Last}}, archiving, now)
	}
	return &control.None{}, nil
}
