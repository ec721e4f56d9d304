package filter

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
)

// Portable is a filter as a follower sends it to its origin. It wants at least what the filter does.
type Portable struct {
	Authors, Subjects  []Account `cbor:",omitempty"`
	Collections, Kinds []string  `cbor:",omitempty"`
}

// Portable returns the filter in that form.
func (f *Filter) Portable() *Portable {
	p := &Portable{Authors: f.authors.list(), Subjects: f.subjects.list(), Collections: slices.Sorted(maps.Keys(f.collections)), Kinds: f.kinds}
	for _, prefix := range f.prefixes {
		p.Collections = append(p.Collections, prefix+"*")
	}
	return p
}

// Filter checks it as New does. The result has no ID.
func (p *Portable) Filter() (*Filter, error) {
	f, err := New(jetstream.Options{WantedCollections: p.Collections, Kinds: p.Kinds})
	if most := max(len(p.Authors), len(p.Subjects)); err != nil || most > MaxDIDs {
		return nil, cmp.Or(err, fmt.Errorf("the filter has %d accounts, over the limit of %d", most, MaxDIDs))
	}
	f.authors, f.subjects = setOf(p.Authors), setOf(p.Subjects)
	return f, nil
}

func (a *Accounts) list() (list []Account) {
	for i, key := range a.keys {
		list = append(list, Account{Key: key, Fingerprint: a.fingerprints[i]})
	}
	return list
}
