package match

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/work"
)

// A Delivery takes a sleeping consumer towards a seq, and returns where it is then. It must not wait for the
// consumer's peer. If it cannot do that, or the consumer needs its own goroutine from now on, it reports false, and the consumer is woken.
//
// A few couriers make all deliveries, in the order in which they fell due. To wake thousands of goroutines for a small write each would
// put the feed itself behind them all, at every step and every lock.
type Delivery func(until model.Seq, lastPick *render.LastPick, turn *work.Slot) (through model.Seq, sleepsOn bool)

// A courier takes so many seats at a time.
const handful = 16

// mostCouriers leave a quarter of the cores to the feed.
func mostCouriers() int { return machine.Cores() - machine.Cores()/4 }

// visit is a seat that a courier has taken, and where its consumer is afterwards.
type visit struct {
	*Seat
	through model.Seq
}

// dispatch gives a seat whose group has a message to the couriers. It needs the mutex.
func (m *Matcher) dispatch(s *Seat) {
	s.served, m.due = true, append(m.due, visit{Seat: s})
	if len(m.due) > m.couriers*handful && m.couriers < m.mostCouriers {
		m.couriers++
		m.running.Go(func() {
			for visits := m.takeDue(); len(visits) > 0; visits = m.takeDue() {
				m.deliver(visits)
			}
		})
	}
}

// takeDue dismisses the courier if there is nothing.
func (m *Matcher) takeDue() []visit {
	m.mu.Lock()
	defer m.mu.Unlock()
	visits := m.due[:min(handful, len(m.due))]
	m.due = m.due[len(visits):]
	if len(visits) == 0 {
		m.due, m.couriers = nil, m.couriers-1
	}
	return visits
}

// deliver keeps each seat for a pause after its write. So the next carries more, and one who seldom gets anything never waits for it.
func (m *Matcher) deliver(visits []visit) {
	turn := work.Enter(work.Courier)
	defer func() { turn.Leave() }()
	pausing := visits[:0]
	var lastPick render.LastPick
	var last *group
	for _, v := range visits {
		if v.group != last {
			last = v.group
			lastPick.Forget()
		}
		var sleepsOn bool
		if v.through, sleepsOn = v.delivery(v.group.clearFrom.Load(), &lastPick, &turn); sleepsOn {
			pausing = append(pausing, v)
		} else {
			v.Rouse()
			m.release(v)
		}
	}
	if pause := m.pause(); pause > 0 {
		time.AfterFunc(pause, func() { m.release(pausing...) })
	} else {
		m.release(pausing...)
	}
}

func (m *Matcher) release(visits ...visit) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, v := range visits {
		v.served = false
		v.lieDown(v.through)
	}
}
