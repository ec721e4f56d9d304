package records

import (
	"hash/maphash"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Deaths holds the rows of DeathsTopic. It is not safe to add one while others read.
type Deaths struct {
	seeds [2]maphash.Seed
	// These give the newest of a chain, or 0. Every account with a death of a path is among the accounts.
	accounts map[string]int32
	paths    map[[2]uint64]int32
	chains   []death
	// entries has the seqs of each account's last entry, as far as that has come.
	entries map[string]model.SeqRange
}

type death struct {
	seq     int64
	earlier int32
	// replaces is set if other records take the place of those that it ends.
	replaces bool
}

// NewDeaths returns an empty set.
func NewDeaths() *Deaths {
	return &Deaths{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, accounts: map[string]int32{}, paths: map[[2]uint64]int32{}, chains: make([]death, 1), entries: map[string]model.SeqRange{}}
}

// path has secret seeds, so that nobody can make a delete that hits another's record.
func (d *Deaths) path(r *jetstream.Row) [2]uint64 {
	return [2]uint64{maphash.Bytes(d.seeds[0], r.DID), maphash.Bytes(d.seeds[0], r.Collection) ^ maphash.Bytes(d.seeds[1], r.Rkey)}
}

// Add takes deaths in the order of their seqs.
func (d *Deaths) Add(r *jetstream.Row) {
	switch entry, open := d.entries[string(r.DID)]; r.Kind {
	case jetstream.SyncRow:
		d.entries[string(r.DID)] = model.SeqRange{After: r.Seq, Last: r.Seq}
	case pieceRow:
		if open {
			d.entries[string(r.DID)] = model.SeqRange{After: entry.After, Last: r.Seq}
		}
		return
	}
	added, index := death{seq: r.Seq, replaces: r.Kind == jetstream.UpdateRow || r.Kind == jetstream.SyncRow}, int32(len(d.chains))
	newest := d.accounts[string(r.DID)]
	if len(r.Collection) == 0 {
		added.earlier, newest = newest, index
	} else {
		path := d.path(r)
		added.earlier, d.paths[path] = d.paths[path], index
	}
	d.accounts[string(r.DID)], d.chains = newest, append(d.chains, added)
}

func (d *Deaths) end(r *jetstream.Row, after, asOf int64) bool {
	ends := func(i int32) bool {
		for ; d.chains[i].seq > after; i = d.chains[i].earlier {
			if !d.chains[i].replaces || d.chains[i].seq <= asOf {
				return true
			}
		}
		return false
	}
	newest, known := d.accounts[string(r.DID)]
	return known && (ends(newest) || ends(d.paths[d.path(r)]))
}

// Memory is about how much they take.
func (d *Deaths) Memory() int64 { return int64(len(d.chains)) * DeathBytes }

// Entry returns the seqs within which the records lie that an account's last sync has brought back, or the zero range.
func (d *Deaths) Entry(did []byte) model.SeqRange { return d.entries[string(did)] }

// Sieve tells which rows still count. It is not safe for concurrent use.
type Sieve struct {
	Keeping *model.Keeping
	// Redacted has the number of each account's last redaction.
	Redacted map[string]uint64
	Deaths   *Deaths // may be nil
	// AsOf is the tip of a snapshot. A record that was only replaced after that stays, or the snapshot would lack it.
	// Whether a sync replaced it or dropped it shows only in that sync's Entry.
	AsOf int64

	collection string
	scope      *model.Scope
}

// Keeps takes a row of a file.
func (s *Sieve) Keeps(f *model.KeptFile, r *jetstream.Row) bool {
	if r.Kind != jetstream.AccountRow && s.Redacted[string(r.DID)] > f.Redactions {
		return false
	}
	if len(r.Collection) == 0 {
		return true
	}
	if string(r.Collection) != s.collection {
		s.collection = string(r.Collection)
		s.scope = s.Keeping.Scope(s.collection)
	}
	if s.scope == nil || !s.scope.Reaches(r.Seq) {
		return false
	}
	// An import is newer than all that came before its scope began.
	return s.Deaths == nil || !r.HasRecord() || len(r.Payload) == 0 || !s.Deaths.end(r, max(r.Seq, s.scope.Since), s.AsOf)
}
