package backfill

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

// An answer that was begun before a redaction may have its data, in memory or in a scratch file. So the erasure waits for it.

// redactionGrace lets all but slow clients finish, since few of those answers have any such data.
const redactionGrace = 10 * time.Second

// answers are those under way. It is safe for concurrent use.
type answers struct {
	mu   sync.Mutex
	open map[*answer]bool
}

type answer struct {
	redactions uint64 // that the node had heard of before it began
	cut        func()
	outdated   time.Time
}

// Answering notes an answer until done is called. Cut must not block, and is called every second once the answer has to end.
func (s *Server) Answering(cut func()) (done func()) {
	a, all := &answer{redactions: s.heardRedactions(), cut: cut}, &s.answers
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open == nil {
		all.open = map[*answer]bool{}
	}
	all.open[a] = true
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.open, a)
	}
}

func (s *Server) heardRedactions() uint64 {
	reply, _ := s.control.LastReply()
	return reply.Bounds.Redactions.Made
}

func (s *Server) watchAnswers(ctx context.Context) {
	for wait.Lull(ctx, time.Second) {
		s.answers.cutBefore(s.heardRedactions(), time.Now())
	}
}

func (all *answers) cutBefore(redactions uint64, now time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for a := range all.open {
		switch {
		case a.redactions >= redactions:
		case a.outdated.IsZero():
			a.outdated = now
		case now.Sub(a.outdated) >= redactionGrace:
			a.cut()
		}
	}
}

// unerased lowers the first redaction that a node has yet to erase, where 0 is none, to the first that an answer may lack.
func (all *answers) unerased(first uint64) uint64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	for a := range all.open {
		if first == 0 || a.redactions < first {
			first = a.redactions + 1
		}
	}
	return first
}
