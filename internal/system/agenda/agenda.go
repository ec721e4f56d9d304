// Package agenda keeps things until they are due, for those who have too many to give each a timer or a goroutine.
package agenda

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/system/wait"
)

// Agenda is safe for concurrent use, but only one goroutine may Await it. Items that are due together keep their order.
type Agenda[T any] struct {
	began time.Time
	added chan struct{}

	mu     sync.Mutex
	items  *btreemap.BTreeMap[Ticket, T]
	serial uint64
}

// Ticket is an item's place. The zero value is none.
type Ticket struct {
	due    time.Duration
	serial uint64
}

func (t Ticket) compare(other Ticket) int {
	return cmp.Or(cmp.Compare(t.due, other.due), cmp.Compare(t.serial, other.serial))
}

// New returns an empty agenda.
func New[T any]() *Agenda[T] {
	const degree = 16
	return &Agenda[T]{began: time.Now(), added: make(chan struct{}, 1), items: btreemap.New[Ticket, T](degree, Ticket.compare)}
}

// Add keeps an item for a while.
func (a *Agenda[T]) Add(item T, pause time.Duration) Ticket {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.serial++
	ticket := Ticket{time.Since(a.began) + pause, a.serial}
	a.items.ReplaceOrInsert(ticket, item)
	wait.Signal(a.added)
	return ticket
}

// Remove reports whether the item was still there.
func (a *Agenda[T]) Remove(ticket Ticket) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, _, found := a.items.Delete(ticket)
	return found
}

// Await reports whether an item fell due before ctx ended. It stays in its place until it is taken.
func (a *Agenda[T]) Await(ctx context.Context) bool {
	for ctx.Err() == nil {
		a.mu.Lock()
		first, _, found := a.items.Min()
		a.mu.Unlock()
		var due <-chan time.Time
		if left := first.due - time.Since(a.began); found && left <= 0 {
			return true
		} else if found {
			due = time.After(left)
		}
		select {
		case <-due:
		case <-a.added:
		case <-ctx.Done():
		}
	}
	return false
}

// Take removes the first item, if that is due.
func (a *Agenda[T]) Take() (item T, due bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if first, _, found := a.items.Min(); found && first.due <= time.Since(a.began) {
		_, item, due = a.items.DeleteMin()
	}
	return item, due
}
