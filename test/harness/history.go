package harness

import (
	"fmt"
	"slices"
)

// History is events in the order of their arrival.
type History []Event

// Of keeps one account's events: those of the given types, or else all.
func (h History) Of(did string, types ...string) History {
	return slices.DeleteFunc(slices.Clone(h), func(e Event) bool {
		return e.DID != did || (len(types) > 0 && !slices.Contains(types, e.Type))
	})
}

// Last returns the newest event, or a zero one.
func (h History) Last() Event {
	if len(h) == 0 {
		return Event{}
	}
	return h[len(h)-1]
}

// Head returns the commit at which the history leaves an account.
func (h History) Head(did string) Head { return h.Of(did, Commit, Sync).Last().Head }

// Contents leaves out what a relay may change.
func (h History) Contents() []Content {
	var contents []Content
	for _, e := range h {
		contents = append(contents, e.Content)
	}
	return contents
}

// Check returns the first event whose seq or rev does not rise, or that does not chain from its account's last.
// An account that has been inactive may return with a #sync of the head that it had.
func (h History) Check() error {
	heads, dropped := map[string]Head{}, map[string]bool{}
	var seq int64
	for _, e := range h {
		if e.Seq <= seq {
			return fmt.Errorf("%v follows seq %d", e, seq)
		}
		seq = e.Seq
		if !e.HasHead() {
			dropped[e.DID] = dropped[e.DID] || e.Type == Account && !e.Active
			continue
		}
		switch last, known := heads[e.DID]; {
		case e.Rev != e.Head.Rev:
			return fmt.Errorf("%v has rev %s in its envelope", e, e.Rev)
		case e.Rev <= last.Rev && (e.Type != Sync || e.Head != last || !dropped[e.DID]):
			return fmt.Errorf("%v follows rev %s", e, last.Rev)
		case known && e.Type == Commit && (e.Since != last.Rev || e.PrevData != last.Data):
			return fmt.Errorf("%v chains from %s %s, and follows %s %s", e, e.Since, e.PrevData, last.Rev, last.Data)
		}
		heads[e.DID], dropped[e.DID] = e.Head, false
	}
	return nil
}
