package placement

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// votersThatBearTwo go on without two nodes. So must the feed, and it cannot pass an event that only those two have.
	votersThatBearTwo = 5
	// thirdPatience outlasts the time in which a node that is cut off loses its session or its hosts.
	thirdPatience = time.Second
)

// third decides whether records wait for a third copy. One bad link must not stop a writer that has no
// other store to turn to, so after a while it makes do with two, until three have synced one record again.
type third struct {
	waiting time.Time // since when the queue has had no confirmation; zero while it is empty
	givenUp bool
}

// watch takes how a step has left the queue.
func (t *third) watch(empty, advanced bool, now time.Time) {
	switch {
	case empty:
		t.waiting = time.Time{}
	case advanced || t.waiting.IsZero():
		t.waiting = now
	case now.Sub(t.waiting) > thirdPatience:
		t.givenUp = true
	}
}

// wantsThird goes by the view, since a writer that is being cut off would find every other store bad.
func (m *Machine[T]) wantsThird() bool {
	return !m.third.givenUp &&
		model.Count(m.view.Nodes, func(n model.Node) bool { return n.Voter }) >= votersThatBearTwo &&
		model.Count(m.view.Nodes, func(n model.Node) bool { return n.Takes(model.Store) && !n.Full }) >= model.Copies
}
