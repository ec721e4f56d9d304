package dst

import (
	"fmt"
	"strconv"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	plc "driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// With every moveEvery-th commit of host 1, the directory publishes that an account has left it, and the
// host sends a commit for that account all the same. Such a commit has the negated seq of the one beside it.
const (
	moveEvery = 10
	oldHost   = model.HostID(1)
	newHost   = model.HostID(2)
)

func movedDID(seq int64) string { return fmt.Sprint("did:plc:moved-", seq) }

// changes returns what the directory has published after one of the hosts' seqs, up to another.
func changes(after, through int64) (published []state.IdentityChange) {
	for seq := after + 1; seq <= through; seq++ {
		if seq%moveEvery == 0 {
			published = append(published,
				state.IdentityChange{DID: movedDID(seq), Identity: model.Identity{Host: "host2.test", Key: signingKey}, Create: true, FromFeed: true},
				state.IdentityChange{DID: movedDID(seq + moveEvery), Identity: model.Identity{Host: "host1.test", Key: signingKey}, Create: true, FromFeed: true})
		}
	}
	return published
}

// cutDirectory takes the directory away a few times while the faults last.
func (w *world) cutDirectory() {
	for range w.rand.IntN(3) {
		w.after(w.between(0, faultTime-3*time.Second), func() { w.directoryDownUntil = w.now + w.between(0, 3*time.Second) })
	}
}

// gate drives one term's fence.
type gate struct {
	*fence.Fence
	term    uint64
	cursor  int64
	status  plc.Status
	waiting []admission
}

type admission struct {
	arrived time.Time
	propose func()
}

// admit proposes a batch once the fence admits it and all before it.
func (q *sequencer) admit(arrived time.Time, propose func()) {
	if term := q.Core.Leading(); q.gate == nil || q.gate.term != term {
		cursor, _ := strconv.ParseInt(q.machine.Summary().DirectoryCursor, 10, 64) // 0 at first
		q.gate = &gate{Fence: fence.New(q.world.sabotage.fence), term: term, cursor: cursor}
	}
	q.gate.waiting = append(q.gate.waiting, admission{arrived, propose})
	q.roundTrip()
}

func (q *sequencer) tickFence() {
	if g := q.gate; g != nil && g.term == q.Core.Leading() {
		g.Tick(q.world.clock())
		if len(g.waiting) > 0 {
			q.roundTrip()
		}
	}
}

func (q *sequencer) roundTrip() {
	w, g := q.world, q.gate
	began, published, down := w.clock(), w.sent(), w.now < w.directoryDownUntil
	q.after(w.between(ms, 4*ms), func() {
		if g.term != q.Core.Leading() {
			return
		}
		if news := changes(g.cursor, published); !down && len(news) > 0 {
			g.cursor = published
			q.propose(state.Command{Identities: &state.Identities{Changes: news, Cursor: fmt.Sprint(published)}}, nil)
		}
		switch {
		case !down && began.After(g.status.Covered):
			g.status = plc.Status{Covered: began, Proven: true}
		case down && g.status.Unanswered.IsZero():
			g.status.Unanswered, g.status.Problem = began, "down"
		}
		g.Observe(g.status, w.clock())
		for ; len(g.waiting) > 0 && g.Admits(g.waiting[0].arrived); g.waiting = g.waiting[1:] {
			g.waiting[0].propose()
		}
	})
}
