package records

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"math"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/sorted"
)

// Deaths holds the rows of DeathsTopic, as items whose group is the account and whose value is the seq.
// It is not safe to add some while others search.
type Deaths struct {
	sorted.Set
	// seeds are secret, so that nobody can make a delete that hits another's record.
	seeds [3]maphash.Seed
}

// An item's key is the hash of its path, which may be empty or only a collection, plus one of these.
const (
	withdrawn = iota
	replaced  // other records take the place of those that it ends
	brought   // an entry has a record in the collection
	completed // an entry has ended
	ended     // an account is withdrawn, and not only paused
	unproved  // see Builder.AddUnproved
	cleared   // a sync spares no row
	// These two have their seqs inverted, so that the newest comes first.
	synced
	active // an account has returned, or had a piece
)

// NewDeaths returns an empty set. What exceeds some memory goes to a folder, if one is given.
func NewDeaths(dir string, memory int64) *Deaths {
	return &Deaths{sorted.Set{Dir: dir, RunBytes: memory}, [3]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed(), maphash.MakeSeed()}}
}

func (d *Deaths) account(did []byte) sorted.Item {
	return sorted.Item{Group: maphash.Bytes(d.seeds[0], did), Key: maphash.Bytes(d.seeds[2], did)}
}

func (d *Deaths) path(account sorted.Item, r *jetstream.Row) sorted.Item {
	if len(r.Collection) > 0 {
		account.Key ^= maphash.Bytes(d.seeds[0], r.Collection) ^ maphash.Bytes(d.seeds[1], r.Rkey)
	}
	return account
}

func mark(subject sorted.Item, how uint64, seq int64) sorted.Item {
	return sorted.Item{Group: subject.Group, Key: subject.Key + how, Value: uint64(seq)}
}

// AppendItems gives those of one death, for Add.
func (d *Deaths) AppendItems(items []sorted.Item, r *jetstream.Row) []sorted.Item {
	switch subject := d.path(d.account(r.DID), r); r.Kind {
	case pieceRow:
		if len(r.Rkey) > 0 {
			items = append(items, mark(d.path(subject, &jetstream.Row{Collection: r.Rkey}), brought, r.Seq))
		}
		if isLast(r) {
			items = append(items, mark(subject, completed, r.Seq))
		}
		return append(items, mark(subject, active, math.MaxInt64-r.Seq))
	case jetstream.SyncRow:
		if !isLast(r) {
			items = append(items, mark(subject, cleared, r.Seq))
		}
		return append(items, mark(subject, replaced, r.Seq), mark(subject, synced, math.MaxInt64-r.Seq))
	case unprovedRow:
		return append(items, mark(subject, unproved, r.Seq))
	case jetstream.UpdateRow:
		return append(items, mark(subject, replaced, r.Seq))
	case jetstream.AccountRow:
		if isLast(r) {
			items = append(items, mark(subject, ended, r.Seq))
		}
		return append(items, mark(subject, withdrawn, r.Seq))
	default:
		if isLast(r) {
			items = append(items, mark(d.path(d.account(r.DID), &jetstream.Row{Collection: r.Collection}), withdrawn, r.Seq))
		}
		return append(items, mark(subject, withdrawn, r.Seq))
	}
}

// DeathSearch is quickest for runs of one account's rows. It is not safe for concurrent use.
type DeathSearch struct {
	deaths  *Deaths
	reader  *sorted.Reader
	did     []byte
	account sorted.Item
	mortal  bool // the account has any death
	entry   model.SeqRange
	active  int64 // the last seq at which it is known to have been, or 0

	// Pauses are the seqs within which it ends no record that an account became inactive, unless that was for good.
	Pauses model.SeqRange
	// Until, unless it is 0, is the seq after which no death withdraws a record.
	Until int64
}

// Search returns one that is good until deaths are added.
func (d *Deaths) Search() *DeathSearch { return &DeathSearch{deaths: d, reader: d.Reader()} }

// Err is set if deaths on disk could not be read. No answer counts then.
func (s *DeathSearch) Err() error { return s.reader.Err() }

func (s *DeathSearch) open(did []byte) bool {
	if !bytes.Equal(did, s.did) {
		s.did, s.account = append(s.did[:0], did...), s.deaths.account(did)
		s.mortal, s.entry, s.active = s.reader.Open(s.account.Group), model.SeqRange{}, s.newest(active)
		if last := s.newest(synced); last > 0 {
			s.entry = model.SeqRange{After: last, Last: s.next(s.account, completed, last)}
		}
	}
	return s.mortal
}

// newest takes a mark of the account's whose seqs are inverted. It returns 0 if there is none.
func (s *DeathSearch) newest(how uint64) int64 { return math.MaxInt64 - s.next(s.account, how, 0) }

// next returns math.MaxInt64 if there is none.
func (s *DeathSearch) next(subject sorted.Item, how uint64, after int64) int64 {
	if seq, found := s.reader.Least(mark(subject, how, after+1)); found {
		return int64(seq)
	}
	return math.MaxInt64
}

func (s *DeathSearch) withdraws(subject sorted.Item, after int64, pauses model.SeqRange) bool {
	next := s.next(subject, withdrawn, after)
	if next > pauses.After && next <= pauses.Last {
		next = min(s.next(subject, withdrawn, pauses.Last), s.next(subject, ended, after))
	}
	return next < math.MaxInt64 && (s.Until == 0 || next <= s.Until)
}

func (s *DeathSearch) ends(subject sorted.Item, after, asOf int64, pauses model.SeqRange) bool {
	return s.withdraws(subject, after, pauses) || s.next(subject, replaced, after) <= asOf
}

func (s *DeathSearch) end(r *jetstream.Row, after, asOf int64) bool {
	return IsPaused(r) && s.Pauses.Last == 0 ||
		s.open(r.DID) && (s.ends(s.account, after, asOf, s.pausesAt(asOf)) || s.ends(s.deaths.path(s.account, r), after, asOf, model.SeqRange{}))
}

// pausesAt lets a snapshot keep the records of an account that has since paused, and returned.
func (s *DeathSearch) pausesAt(tip int64) model.SeqRange {
	return cmp.Or(s.Pauses, model.SeqRange{After: tip, Last: s.active})
}

// Entry returns the seqs from an account's last sync to the end of its records, or the zero range.
// Only once they have ended, and were all kept, does a path that they lack count as deleted.
func (s *DeathSearch) Entry(did []byte) (_ model.SeqRange, ended bool) {
	s.open(did)
	return s.entry, s.entry.After > 0 && s.entry.Last < math.MaxInt64
}

// EndedEntry is Entry for the last that began after a seq, and has ended.
func (s *DeathSearch) EndedEntry(did []byte, after int64) (entry model.SeqRange, found bool) {
	if last, ended := s.Entry(did); ended || last.After <= after {
		return last, last.After > after
	}
	for sync := s.next(s.account, replaced, after); sync < s.entry.After; {
		following := s.next(s.account, replaced, sync)
		if end := s.next(s.account, completed, sync); end < following {
			entry, found = model.SeqRange{After: sync, Last: end}, true
		}
		sync = following
	}
	return entry, found
}
