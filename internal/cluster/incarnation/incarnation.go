// Package incarnation keeps two processes from acting as one node, as they would on copies of one data folder.
//
// Each start takes a number. A sequencer hears only the highest that it knows of a node, and has that on its disk before it
// answers. A voter takes part only once it has been answered by so many that they and it leave no quorum, so no earlier process
// can vote after that. Which of two is the higher is not a matter of safety: the clock only makes it the one that started later.
// One whose disk does not take a number says so in its answer, and the voter waits until enough others have stored it. Those pass it on.
package incarnation

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// savePatience is for a disk that hangs. Its node can then confirm nothing, and the others must not wait for it.
const savePatience = time.Second

// Process is one run of a node.
type Process struct {
	Count uint64 `json:"count,string"`
	Draw  uint64 `json:"draw,string"` // tells apart two that start from one copy
	Addr  string `json:"addr"`
}

func (p Process) compare(o Process) int {
	return cmp.Or(cmp.Compare(p.Count, o.Count), cmp.Compare(p.Draw, o.Draw))
}

// Next is the process that follows the last of which a folder knows.
func Next(last Process, addr string, now time.Time) Process {
	return Process{Count: max(last.Count+1, uint64(max(0, now.UnixMilli()))), Draw: rand.Uint64(), Addr: addr}
}

// Book is what a sequencer keeps on its disk. Its map is replaced, never edited.
type Book struct {
	// Group is the log's. A restore begins another, in which an older copy of a node is as good as any.
	Group  uint64                   `json:"group,string"`
	Latest map[model.NodeID]Process `json:"latest"`
	// Left are the last groups that the folder has been in before.
	Left []uint64 `json:"left,omitempty"`
}

// LatestIn is the zero Process if the book is another group's, or lacks the node.
func (b Book) LatestIn(group uint64, node model.NodeID) Process {
	if b.Group != group {
		return Process{}
	}
	return b.Latest[node]
}

func (b Book) next(group uint64) Book {
	const mostLeft = 16
	if b.Group == 0 {
		return Book{Group: group}
	}
	return Book{Group: group, Left: append([]uint64{b.Group}, b.Left[:min(len(b.Left), mostLeft-1)]...)}
}

// Register is a sequencer's knowledge of the other nodes. It is safe for concurrent use.
type Register struct {
	save     func()
	remember func(Book)

	mu    sync.Mutex
	book  Book
	saved map[model.NodeID]chan struct{}
}

// NewRegister goes on from a stored book. Save must store what Book gives, and may be called concurrently.
// Remember is given each book with a new process before anyone acts on that, and must not wait.
func NewRegister(stored Book, save func(), remember func(Book)) *Register {
	return &Register{book: stored, save: save, remember: remember, saved: map[model.NodeID]chan struct{}{}}
}

// Hear takes a message's sender, and returns the process that has replaced it, if one has. Otherwise it
// gives a channel, unless that is nil, which must be closed before the sender is given an answer to rely on.
func (r *Register) Hear(group uint64, node model.NodeID, sender Process) (later *Process, saved <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if group != r.book.Group {
		r.book = r.book.next(group)
	}
	known := r.book.Latest[node]
	switch order := sender.compare(known); {
	case sender.Count == 0:
		return nil, nil
	case order < 0:
		return new(known), nil
	case order > 0:
		latest := map[model.NodeID]Process{}
		maps.Copy(latest, r.book.Latest)
		done := make(chan struct{})
		latest[node], r.book.Latest, r.saved[node] = sender, latest, done
		r.remember(r.book)
		end := sync.OnceFunc(func() { close(done) })
		giveUp := time.AfterFunc(savePatience, end)
		go func() { r.save(); giveUp.Stop(); end() }()
	}
	return nil, r.saved[node]
}

// Book returns what is to be stored.
func (r *Register) Book() Book {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.book
}

// KeepMembers forgets the nodes that a leader's view lacks. One that is about to join is heard again.
func (r *Register) KeepMembers(view *model.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := range r.book.Latest {
		if _, member := view.Node(id); !member {
			r.book.Latest = maps.Clone(r.book.Latest)
			delete(r.book.Latest, id)
			delete(r.saved, id)
		}
	}
}
