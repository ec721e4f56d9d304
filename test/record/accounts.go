package record

import (
	"cmp"
	"reflect"
	"slices"
)

// account sets what one history has of an account beside the truth.
type account struct {
	*judge
	*Account
	did string
	got []Event
	// commits has the index in Writes of each commit, by CID.
	commits map[string]int
	// heads has the feed's #commit or #sync for each CID.
	heads map[string]Event
}

func (j *judge) newAccount(did string, got []Event) *account {
	a := &account{judge: j, Account: j.Accounts[did], did: did, got: got, commits: map[string]int{}, heads: map[string]Event{}}
	for i, w := range a.Writes {
		if w.Kind == Commit {
			a.commits[w.CID] = i
		}
	}
	for _, e := range slices.Backward(got) {
		if e.hasHead() {
			a.heads[e.CID] = e
		}
	}
	return a
}

func (a *account) find(p Promise, format string, args ...any) {
	a.judge.find(p, a.did, format, args...)
}

// checkDelivered has the promises that nothing false goes out.
func (a *account) checkDelivered() {
	var head, identity Event
	active, statuses := true, a.statuses()
	for _, e := range a.got {
		switch e.Kind {
		case Identity:
			a.checkIdentity(e)
			identity = e
		case Status:
			active, statuses = e.Active, a.checkStatus(e, statuses)
		default:
			if !active {
				a.find(TrueStatus, "%v came while the feed called the account inactive", e)
			}
			a.checkHead(e, head, identity)
			head = e
		}
	}
}

// checkIdentity lets a former host's pass only if the account had returned there, since nothing signs or dates it.
func (a *account) checkIdentity(e Event) {
	i := slices.IndexFunc(a.Writes, func(w Write) bool { return w.Kind == Identity && w.Handle == e.Handle })
	if i < 0 || a.Writes[i].isOwn() {
		return
	}
	if slices.ContainsFunc(a.Writes[i:], func(w Write) bool { return w.isOwn() && w.Host == a.Writes[i].Host && w.At <= e.At }) {
		a.Counts["#identity from an absence, after the return"]++
	} else {
		a.find(OwnHost, "%v was %s", e, Stray)
	}
}

func (a *account) checkHead(e, last, identity Event) {
	i, made := a.commits[e.CID]
	if !made {
		a.find(Genuine, "no host made %v", e)
		return
	}
	w := a.Writes[i]
	switch {
	case w.Fate == Stray:
		a.find(OwnHost, "%v was %s", e, w.Fate)
	case w.Fate == Forged, e.Kind == Commit && w.Fate != Streamed:
		a.find(Genuine, "%v was %s", e, w.Fate)
	case e.Rev != w.Rev, e.Kind == Commit && !reflect.DeepEqual(e.Content, w.Content):
		a.find(Genuine, "%v is %+v, and was %+v", e, e.Content, w.Content)
	case e.Rev < last.Rev, e.Kind == Commit && last.CID != "" && (e.Since != last.Rev || e.PrevRoot != last.Root):
		a.find(Chain, "%v follows %v", e, last)
	case e.Kind == Sync && e.CID == last.CID && !a.sentSync(e.CID) && !a.wasTakenDown(e.At) && !a.isAtABrokenStart(w):
		a.find(NeededSync, "%v repeats %v", e, last)
	}
	if last.CID != "" && w.Era > a.Writes[a.commits[last.CID]].Era && identity.At < a.Changes[w.Era-1].At {
		a.find(Announced, "%v follows the change at %v with none", e, a.Changes[w.Era-1].At)
	}
	for _, t := range a.Takedowns {
		if w.At > t.Impose.To && a.received(e) < t.Lift.From {
			a.find(Ruling, "%v was written and relayed during a takedown", e)
		}
	}
}

func (a *account) sentSync(cid string) bool {
	return slices.ContainsFunc(a.Writes, func(w Write) bool { return w.Kind == Sync && w.CID == cid })
}

func (a *Account) wasTakenDown(before Time) bool {
	return len(a.Takedowns) > 0 && a.Takedowns[0].Impose.From <= before
}

// statuses returns those that the account has had at its own hosts.
func (a *Account) statuses() []Event {
	statuses := []Event{{Content: Content{Kind: Status, Active: true}}}
	for _, w := range a.Writes {
		if w.Kind == Status && w.isOwn() {
			statuses = append(statuses, w.Event)
		}
	}
	return statuses
}

// checkStatus returns the statuses that the feed may still tell.
func (a *account) checkStatus(e Event, statuses []Event) []Event {
	if e.Status == "takendown" && !e.Active && a.wasTakenDown(e.At) {
		return statuses
	}
	if e.Status == "desynchronized" && e.Active && !a.Sound {
		a.Counts["desynchronized"]++
		e.Status = ""
	}
	i := slices.IndexFunc(statuses, func(s Event) bool { return s.At <= e.At && s.Active == e.Active && s.Status == e.Status })
	if i < 0 {
		a.find(TrueStatus, "%v, active: %t", e, e.Active)
	}
	return statuses[max(i, 0):]
}

// checkMissing asks for the cause of each event that a host streamed and the feed lacks.
func (a *account) checkMissing() {
	var excusable []int
	notices := slices.DeleteFunc(slices.Clone(a.got), Event.hasHead)
	came := func(w Write) bool {
		if w.hasHead() {
			return a.heads[w.CID].Kind == w.Kind
		}
		k := slices.IndexFunc(notices, func(e Event) bool { return e.At >= w.At && reflect.DeepEqual(e.Content, w.Content) })
		if k >= 0 {
			notices = slices.Delete(notices, k, k+1)
		}
		return k >= 0
	}
	for i, w := range a.Writes {
		switch {
		case w.Fate != Streamed:
			a.Counts["writes "+string(w.Fate)]++
		case a.cause(i) != "":
			excusable = append(excusable, i) // for later, or it could take the notice of its like
		case came(w):
		case w.hasHead():
			a.find(EveryCommit, "%v of host %d, whose later commits came from %v on", w.Event, w.Host, a.passes.after(w))
		default:
			a.find(EveryNotice, "%v of host %d", w.Event, w.Host)
		}
	}
	for _, i := range excusable {
		if came(a.Writes[i]) {
			a.Counts["came, though it had a cause not to"]++
		} else {
			a.Counts["missing #"+a.Writes[i].Kind+": "+string(a.cause(i))]++
		}
	}
}

// end returns the head and the status at which some events leave an account.
func end(events []Event) (head string, status Event) {
	status.Active = true
	for _, e := range events {
		if head = cmp.Or(e.CID, head); e.Kind == Status {
			status = e
		}
	}
	return head, status
}

func (a *Account) own() (events []Event) {
	for _, w := range a.Writes {
		if w.isOwn() {
			events = append(events, w.Event)
		}
	}
	return events
}

func (a *account) checkEnd() {
	wantHead, want := end(a.own())
	head, status := end(a.got)
	if head == "" && len(a.Writes) > 0 && a.Writes[len(a.Writes)-1].Fate == Earlier {
		head = wantHead // the feed need not tell of an account that never writes
	}
	if status.Active != want.Active || status.Status != want.Status || want.Active && head != wantHead {
		a.find(AtHead, "the feed has %s %q, and the host %s %q", head, status.Status, wantHead, want.Status)
	}
	if listed := a.Listed[a.did]; a.Listed != nil && wantHead != "" && (listed.Active != want.Active || want.Active && listed.CID != wantHead) {
		a.find(AtHead, "listRepos has %s %q, and the host %s %q", listed.CID, listed.Status, wantHead, want.Status)
	}
}
