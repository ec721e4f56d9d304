package places

import (
	"cmp"
	"slices"
)

// line decides who is next: the client that holds least. Of equals, it is the one that has been about for least long, and then the one that was served longest ago.
type line struct {
	held    map[Client]int
	waiting map[Client][]*Place // each client's, in order of arrival
	turns   []Client
}

func (l *line) hold(client Client, count int) {
	if l.held[client] += count; l.held[client] == 0 {
		delete(l.held, client)
	}
}

func (l *line) join(h *Place) {
	if len(l.waiting[h.client]) == 0 {
		l.turns = append(l.turns, h.client)
	}
	l.waiting[h.client] = append(l.waiting[h.client], h)
}

// leave sends a client that has been served to the back.
func (l *line) leave(h *Place, served bool) {
	rest := without(l.waiting[h.client], h)
	l.waiting[h.client] = rest
	if len(rest) == 0 {
		delete(l.waiting, h.client)
		l.turns = without(l.turns, h.client)
	} else if served {
		l.turns = append(without(l.turns, h.client), h.client)
	}
}

func without[T comparable](all []T, one T) []T {
	i := slices.Index(all, one)
	return slices.Delete(all, i, i+1)
}

// next is nil if nobody waits.
func (l *line) next() (first *Place) {
	for _, client := range l.turns {
		h := l.waiting[client][0]
		if first == nil || cmp.Or(cmp.Compare(l.held[client], l.held[first.client]), first.about.Compare(h.about)) < 0 {
			first = h
		}
		if l.held[client] == 0 && h.about.IsZero() {
			break
		}
	}
	return first
}

// outranks reports whether a holder's client would still have as much as a waiter's, if it gave way.
func (l *line) outranks(waiter, holder *Place) bool {
	return l.held[holder.client]-holder.count >= l.held[waiter.client]+waiter.count
}
