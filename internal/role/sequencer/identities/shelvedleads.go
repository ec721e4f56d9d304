package identities

import (
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
)

// A sender with more accounts than can be set aside has its further leads on disk. They may be too many to remember
// how each has ended, so the leader goes round them, with a longer pause after each round.

// round is how far it is with one sender. The rest belongs to whoever has set busy.
type round struct {
	busy atomic.Bool
	from string
	attempt
}

// followShelvedLeads returns a task, which turns to the next sender each time. Its questions are added to calls.
func (ids *Leader) followShelvedLeads(calls *sync.WaitGroup) leading.Task {
	var sender model.HostID
	rounds, former := map[model.HostID]*round{}, map[model.HostID]*round{}
	return func() (err error) {
		if sender, _, err = ids.State.NextLead(sender+1, ""); sender == 0 {
			rounds, former = map[model.HostID]*round{}, rounds // which forgets the senders that have none left
			return err
		}
		r, id := former[sender], sender
		if r == nil {
			r = new(round)
		}
		if rounds[id] = r; r.busy.CompareAndSwap(false, true) {
			calls.Go(func() {
				defer r.busy.Store(false)
				ids.goOnWithRound(id, r)
			})
		}
		return nil
	}
}

func (ids *Leader) goOnWithRound(sender model.HostID, r *round) {
	if time.Now().Before(r.next) {
		return
	}
	found, did, _ := ids.State.NextLead(sender, r.from)
	if found != sender {
		r.from, r.wait = "", leadRetry.Next(r.wait)
		r.next = time.Now().Add(r.wait)
		return
	}
	r.from, r.next = did+"\x00", time.Now().Add(senderPause)
	_ = ids.followLead(ids.State.HostName(sender), did) // or else in the next round
}
