package match

import (
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/system/machine"
)

// A Delivery takes a sleeping consumer as far as a seq, after so long a pause, and returns where it is then. It must not wait for the
// consumer's peer. If it cannot do that, or the consumer needs its own goroutine from now on, it reports false, and the consumer is woken.
//
// Deliveries are made in rounds, by one courier for each core. To wake thousands of goroutines for a small write each would
// put the feed itself behind them all, at every step and every lock.
type Delivery func(until model.Seq, pause time.Duration) (through model.Seq, sleepsOn bool)

// A courier takes so many seats at a time.
const handful = 16

// dispatch gives a seat whose group has a message to the couriers. It needs the mutex.
func (m *Matcher) dispatch(s *Seat) {
	s.served, m.due = true, append(m.due, s)
	if !m.delivering {
		m.delivering = true
		m.running.Go(m.deliver)
	}
}

// deliver makes rounds while anyone is due. The larger a round, the later the next, and the more each write carries.
func (m *Matcher) deliver() {
	var round []*Seat
	for pause := time.Duration(0); ; {
		clear(round)
		m.mu.Lock()
		round, m.due = m.due, round[:0]
		m.delivering = len(round) > 0
		m.mu.Unlock()
		if len(round) == 0 {
			return
		}
		start := time.Now()
		m.serve(round, pause)
		pause = pace.Pause(len(round))
		time.Sleep(pause - time.Since(start))
	}
}

func (m *Matcher) serve(round []*Seat, pause time.Duration) {
	var taken atomic.Int64
	courier := func() {
		for end := int(taken.Add(handful)); end-handful < len(round); end = int(taken.Add(handful)) {
			m.visit(round[end-handful:min(end, len(round))], pause)
		}
	}
	var others sync.WaitGroup
	for range min(machine.Cores()-1, len(round)/handful) {
		others.Go(courier)
	}
	courier()
	others.Wait()
}

func (m *Matcher) visit(seats []*Seat, pause time.Duration) {
	var through [handful]model.Seq
	var sleepsOn [handful]bool
	for i, s := range seats {
		through[i], sleepsOn[i] = s.delivery(s.group.clearFrom.Load(), pause)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, s := range seats {
		s.served, s.roused = false, s.roused || !sleepsOn[i]
		s.lieDown(through[i])
	}
}
