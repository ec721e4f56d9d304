package match

import (
	"sync/atomic"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/wait"
)

// Seat is where one consumer sleeps. Only that may call Sleep, Park and Leave.
type Seat struct {
	matcher *Matcher
	shard   model.Shard
	alarm   chan struct{}
	passed  atomic.Pointer[Mark]   // nil while it sleeps
	parked  atomic.Pointer[func()] // waits for the alarm, if no goroutine does

	// These change only while it is awake.
	filter *filter.Filter
	group  *group

	// The matcher's mutex guards these.
	slot     int // among the group's sleepers
	delivery Delivery
	served   bool // the couriers have it, and with it the consumer's state
	roused   bool
}

// Seat returns a seat, which costs the matcher nothing until it is slept in.
func (m *Matcher) Seat(shard model.Shard) *Seat {
	s := &Seat{matcher: m, shard: shard, alarm: make(chan struct{}, 1)}
	s.passed.Store(new(Mark))
	return s
}

// Passed is the end of what the consumer has slept through, so far. Its filter had no message there.
func (s *Seat) Passed() Mark {
	mark := s.matcher.mark.Load() // first: one who still sleeps afterwards has passed it
	if passed := s.passed.Load(); passed != nil {
		return *passed
	}
	return *mark
}

// Sleep takes the last seq that the consumer has dealt with. It returns once the filter may have a message above that which delivery,
// if there is one, has not dealt with, or Rouse has been called since it last returned. The consumer can then skip to Passed.
func (s *Seat) Sleep(feed Feed, wanted *filter.Filter, through model.Seq, delivery Delivery) {
	s.settle(feed, wanted, through, delivery)
	s.await()
}

// Park is Sleep without a stack to keep and to scan. It returns at once, and a new goroutine calls resume when the sleep has ended.
func (s *Seat) Park(feed Feed, wanted *filter.Filter, through model.Seq, delivery Delivery, resume func()) {
	s.settle(feed, wanted, through, delivery)
	s.parked.Store(new(func() {
		memory.GrowStack()
		s.await()
		resume()
	}))
	if len(s.alarm) > 0 {
		s.unpark()
	}
}

func (s *Seat) unpark() {
	if parked := s.parked.Swap(nil); parked != nil {
		go (*parked)()
	}
}

func (s *Seat) await() {
	for <-s.alarm; !s.wake(); {
		<-s.alarm
	}
}

// wake reports false while a courier has the seat, who then rings again.
func (s *Seat) wake() bool {
	s.matcher.mu.Lock()
	defer s.matcher.mu.Unlock()
	s.rise() // the alarm may be late, and meant for an earlier sleep
	s.roused = s.served
	return !s.served
}

func (s *Seat) settle(feed Feed, wanted *filter.Filter, through model.Seq, delivery Delivery) {
	m := s.matcher
	if old := s.group; wanted != s.filter {
		s.filter, s.group = wanted, m.join(feed, render.Stream{Form: m.form, Shard: s.shard, Filter: wanted})
		if old != nil {
			m.leave(old)
		}
		if through < s.group.clearFrom.Load() { // joining may have taken long, and catching up is no work for a courier
			delivery = nil
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s.delivery = delivery
	s.lieDown(through)
}

// lieDown needs the mutex.
func (s *Seat) lieDown(through model.Seq) {
	switch owed := through < s.group.clearFrom.Load(); {
	case s.roused, owed && s.delivery == nil:
		s.signal()
	case owed:
		s.matcher.dispatch(s)
	default:
		s.slot, s.group.sleepers = len(s.group.sleepers), append(s.group.sleepers, s)
		s.passed.Store(nil)
	}
}

// Rouse ends the present sleep, or else the next. Once it has returned, that sleep passes nothing more.
func (s *Seat) Rouse() {
	s.matcher.mu.Lock()
	defer s.matcher.mu.Unlock()
	s.rise()
	s.roused = true
	s.signal()
}

// rise needs the mutex.
func (s *Seat) rise() {
	if s.passed.CompareAndSwap(nil, s.matcher.mark.Load()) {
		sleepers := s.group.sleepers
		last := len(sleepers) - 1
		sleepers[last].slot = s.slot
		sleepers[s.slot], sleepers[last] = sleepers[last], nil
		s.group.sleepers = sleepers[:last]
	}
}

func (s *Seat) signal() {
	wait.Signal(s.alarm)
	s.unpark()
}

// Leave gives the seat up, which must happen while its feed still runs.
func (s *Seat) Leave() {
	if s.group != nil {
		s.matcher.leave(s.group)
	}
}
