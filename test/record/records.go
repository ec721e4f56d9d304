package record

import (
	"maps"
	"slices"
	"strings"
)

// copyOf is an account's CIDs by path.
type copyOf map[string]string

func (c copyOf) apply(prefix string, ops ...Op) {
	for _, op := range ops {
		if op.CID == "" {
			delete(c, op.Path)
		} else if strings.HasPrefix(op.Path, prefix) {
			c[op.Path] = op.CID
		}
	}
}

func (c copyOf) without(other copyOf) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(path string) bool { return c[path] == other[path] })
}

// rowsOf returns the first version's messages for some events.
func rowsOf(events []Event, prefix string) (rows []Row) {
	for _, e := range events {
		row := Row{Seq: e.Seq, Kind: e.Kind, DID: e.DID, Rev: e.Rev, Handle: e.Handle, Status: e.Status, Active: e.Active}
		if e.Kind != Commit {
			rows = append(rows, row)
		}
		for _, row.Op = range e.Ops {
			if strings.HasPrefix(row.Path, prefix) {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

func (j *judge) checkStream(s Stream) {
	j.Counts["rows of "+s.Name] += len(s.Rows)
	h, whole := j.histories[s.History], s.History == len(j.Restores)
	if s.Form == Version1 {
		j.checkVersion1(s, rowsOf(h, s.Prefix), whole)
	}
	if !slices.ContainsFunc(j.Streams, func(other Stream) bool { return other.Name == s.Name && other.History == len(j.Restores) }) {
		j.find(ReadersEnd, "", "%s has had nothing since the restore", s.Name)
	}
	rows, events := map[string][]Row{}, h.byAccount()
	for _, row := range s.Rows {
		rows[row.DID] = append(rows[row.DID], row)
	}
	for did := range j.Accounts {
		j.checkRowsAreTrue(s, did, rows[did])
		if whole && s.Form == Version2 {
			j.checkVersion2(s, did, rows[did], rowsOf(events[did], s.Prefix))
		}
		if whole && s.Form != Version1 {
			j.checkCopy(s, did, rows[did])
		}
	}
}

// A #sync may come behind the ops of the commit that it stands in for. The checks below let those pass.

func (j *judge) checkVersion1(s Stream, want []Row, whole bool) {
	syncs := map[int64]bool{}
	for _, row := range want {
		syncs[row.Seq] = row.Kind == Sync
	}
	s.Rows = slices.DeleteFunc(slices.Clone(s.Rows), func(row Row) bool { return row.Kind == Commit && syncs[row.Seq] })
	for i := range min(len(s.Rows), len(want)) {
		if s.Rows[i] != want[i] {
			j.find(SameRecords, want[i].DID, "%s has %+v in place of %+v", s.Name, s.Rows[i], want[i])
			return
		}
	}
	if whole && len(s.Rows) != len(want) {
		j.find(SameRecords, "", "%s has %d messages, and the feed %d", s.Name, len(s.Rows), len(want))
	}
}

// checkVersion2 finds the feed's rows among the stream's, in order. The others can only restate the account: a sync, and then its records.
func (j *judge) checkVersion2(s Stream, did string, rows, want []Row) {
	syncs := map[string]bool{} // by rev
	for _, row := range want {
		syncs[row.Rev] = syncs[row.Rev] || row.Kind == Sync
	}
	want = slices.DeleteFunc(want, func(row Row) bool { return row.Kind == Sync }) // these come with the records

	// Nothing marks the last restated record, and one that the feed changes first is left out. So a record counts as
	// lacked only if an older one has been restated, and none follows.
	a, written, synced, oldest := j.Accounts[did], map[string]bool{}, false, Never
	var lacked []Row
	for _, row := range rows {
		if len(want) > 0 {
			row.Seq = want[0].Seq
		}
		switch {
		case len(want) > 0 && row == want[0]:
			if want = want[1:]; row.Kind == Commit && row.Action != "create" && !written[row.Path] && oldest < Never && a.WroteAt(row) >= oldest {
				lacked = append(lacked, row)
			}
		case row.Kind == Sync:
			written, lacked, synced, oldest = map[string]bool{}, nil, true, Never
		case row.Action == "create" && !written[row.Path]:
			if lacked = nil; synced {
				oldest = min(oldest, a.WroteAt(row))
			}
		case row.Kind != Commit || !syncs[row.Rev]:
			j.find(SameRecords, did, "%s has %+v, where the feed goes on with %+v", s.Name, row, want[:min(1, len(want))])
			return
		}
		written[row.Path] = true
	}
	if len(want) > 0 {
		j.find(SameRecords, did, "%s lacks %+v", s.Name, want[0])
	} else if _, status := end(a.own()); len(lacked) > 0 && status.Active { // an inactive account's can stay owed
		j.find(TrueCopy, did, "%s restated the account without the record of %+v", s.Name, lacked[0])
	}
}

// WroteAt is when the account wrote the record that a row creates, or the one that it updates or deletes.
func (a *Account) WroteAt(row Row) (at Time) {
	for _, w := range a.Writes {
		earlier := w.Rev < row.Rev || w.Rev == row.Rev && row.Action == "create"
		if earlier && w.isOwn() && slices.ContainsFunc(w.Ops, func(op Op) bool { return op.Path == row.Path }) {
			at = w.At
		}
	}
	return at
}

func (j *judge) checkRowsAreTrue(s Stream, did string, rows []Row) {
	written := map[[2]string]bool{}
	for _, e := range j.Accounts[did].own() {
		for _, op := range e.Ops {
			written[[2]string{op.Path, op.CID}] = true
		}
	}
	for _, row := range rows {
		if row.Kind == Commit && !written[[2]string{row.Path, row.CID}] {
			j.find(Genuine, did, "%s has %+v, which the account never wrote", s.Name, row)
		}
	}
}

// checkCopy drops an inactive account's records, as an app may.
func (j *judge) checkCopy(s Stream, did string, rows []Row) {
	got, want, own := copyOf{}, copyOf{}, j.Accounts[did].own()
	if s.Form == Version2 && len(own) > 0 && j.Accounts[did].Writes[0].Fate == Earlier {
		got.apply(s.Prefix, own[0].Ops...) // what is older than the feed takes a backfill
	}
	for _, row := range rows {
		if row.Kind == Sync || row.Kind == Status && !row.Active {
			clear(got)
		} else if row.Kind == Commit {
			got.apply("", row.Op)
		}
	}
	if _, status := end(own); status.Active {
		for _, e := range own {
			want.apply(s.Prefix, e.Ops...)
		}
	}
	if !maps.Equal(got, want) {
		j.find(TrueCopy, did, "%s ends with %v too many, and without %v", s.Name, got.without(want), want.without(got))
	}
}

// checkLookup looks for a moment of the account's, between the event that was seen and the answer, at which that was true.
func (j *judge) checkLookup(l Lookup) {
	if history := l.Seen.History; history < len(j.Restores) && l.Answered >= j.Restores[history].At {
		return
	}
	j.Counts["lookups"]++
	a := j.Accounts[l.Seen.DID]
	for _, t := range a.Takedowns {
		if l.Status == "takendown" && t.Impose.From <= l.Answered && (l.Seen.Status == "takendown" || l.Seen.At <= t.Lift.To) {
			return
		} else if l.Status != "takendown" && l.Seen.Status == "takendown" && t.Impose.From <= l.Seen.At && l.Answered < t.Lift.From {
			j.find(FreshLookups, l.Seen.DID, "%s gave %v %q after %v", l.URL, l.Records, l.Status, l.Seen)
		}
	}
	own := a.own()
	isSeen := func(e Event) bool {
		return e.At <= l.Seen.At && e.Kind == l.Seen.Kind && e.CID == l.Seen.CID && e.Status == l.Seen.Status
	}
	// An activation can come ahead of earlier commits, and the relay has statuses of its own.
	reached := l.Seen.Active && l.Status == "" || !slices.ContainsFunc(own, isSeen)
	records, status := copyOf{}, ""
	var untrue map[string]bool // the paths that have been wrong at every moment since
	for _, e := range own {
		if e.At > l.Answered {
			break
		}
		if records.apply(l.Prefix, e.Ops...); e.Kind == Status {
			status = e.Status
		}
		if reached = reached || isSeen(e); !reached || status != l.Status {
			continue
		}
		wrong := slices.Concat(records.without(l.Records), copyOf(l.Records).without(records))
		if status != "" || len(wrong) == 0 {
			return
		}
		earlier := untrue
		untrue = map[string]bool{}
		for _, path := range wrong {
			if earlier == nil || earlier[path] {
				untrue[path] = true
			}
		}
	}
	promise := FreshLookups
	if untrue != nil && len(untrue) == 0 {
		promise = WholePages
	}
	j.find(promise, l.Seen.DID, "after %v, %s answered at %v for %s with %q %v, and was never right about %v",
		l.Seen, l.URL, l.Answered, l.Prefix, l.Status, slices.Sorted(maps.Keys(l.Records)), slices.Sorted(maps.Keys(untrue)))
}
