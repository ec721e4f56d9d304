package accounts

import (
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Ahead is what is known of an account's commits that the feed lacks. Unlike what a host has shown, it outlasts moves and checks. It needs Version9.
type Ahead struct {
	// Rev is the highest that any of its hosts has sent, listed or named, until the feed's head reaches that.
	Rev tid.TID
	// Tracked says that Rev has been kept for as long as the account has been in question. A row has it only with a question.
	Tracked bool
}

func (a *account) latest() (tid.TID, cid.CID) {
	return (&model.Account{Head: a.Told.Head, Listed: a.Told.Listed}).Latest()
}

// noteAhead takes a rev of the account's. One from the far future is capped, so that a later head can reach it.
func (m *Machine) noteAhead(a open, rev tid.TID) {
	if rev <= a.Ahead.Rev || !m.Reached(model.Version9) {
		return
	}
	if ours, _ := a.latest(); rev > ours {
		m.change(a).Ahead.Rev = max(min(rev, revAt(m.At.Add(clockError))), ours+1, a.Ahead.Rev)
	}
}

// noteListedAhead passes over the later rev that an import makes up for the same commit.
func (m *Machine) noteListedAhead(a open, listed model.Listed) {
	if _, ours := a.latest(); a.listable() && listed.Commit != ours {
		m.noteAhead(a, listed.Rev)
	}
}

// keepAhead copies what the host has shown, before that is forgotten.
func (m *Machine) keepAhead(a open) {
	if a.Seen.Refused == 1 { // its rev is not known
		ours, _ := a.latest()
		m.noteAhead(a, ours+1)
	}
	m.noteAhead(a, max(a.Seen.Rev, a.Seen.Refused, a.Parked.Rev))
	if a.Ahead.Tracked && a.Seen.Question == 0 {
		m.change(a).Ahead.Tracked = false
	}
}

// Ahead is in the order asked.
func (q Queries) Ahead(dids []string) ([]Ahead, error) {
	ahead := make([]Ahead, len(dids))
	return ahead, q.m.Read(dids, func(i int, row []byte) error {
		var a account
		err := a.decode(row)
		ahead[i] = Ahead{Rev: a.Ahead.Rev, Tracked: a.Ahead.Tracked || a.Seen.Question == 0}
		return err
	})
}
