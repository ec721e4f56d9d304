package identities

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const mostSecondLooks = 1 << 14

// secondLooks is a line of accounts about which the directory is to be asked again. Whatever puts one there happens
// again if that is still needed, so the line may refuse or forget any. It is safe for concurrent use.
type secondLooks struct {
	// An account waits so long in line, and then may not join it again for rest.
	delay, rest time.Duration

	mu      sync.Mutex
	line    []secondLook
	resting *simplelru.LRU[string, time.Time] // until when
}

type secondLook struct {
	did string
	due time.Time
}

func newSecondLooks(delay, rest time.Duration) *secondLooks {
	resting, _ := simplelru.NewLRU[string, time.Time](2*mostSecondLooks, nil) // fails only for a size below 1
	return &secondLooks{delay: delay, rest: rest, resting: resting}
}

func (s *secondLooks) add(did string, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if until, _ := s.resting.Peek(did); !now.Before(until) && len(s.line) < mostSecondLooks {
		s.resting.Add(did, now.Add(s.delay+s.rest))
		s.line = append(s.line, secondLook{did, now.Add(s.delay)})
	}
}

func (s *secondLooks) restUntil(did string, until time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resting.Add(did, until)
}

// take returns up to so many that are due.
func (s *secondLooks) take(most int, now time.Time) (dids []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(dids) < most && len(s.line) > 0 && !now.Before(s.line[0].due); s.line = s.line[1:] {
		dids = append(dids, s.line[0].did)
	}
	return dids
}
