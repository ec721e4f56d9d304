// Package filter says which accounts, collections and subjects a consumer wants. It does no I/O.
package filter

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// The limits of one filter.
const (
	MaxDIDs        = 10_000
	MaxCollections = 100
)

// Filter is never modified. The zero value wants everything.
type Filter struct {
	authors, subjects Accounts

	collections map[string]bool
	prefixes    []string // each ends with a dot
	kinds       []string
	maxSize     int

	digest [sha256.Size]byte // of the options
}

// New checks a client's options.
func New(options jetstream.Options) (*Filter, error) {
	dids, subjects, collections := distinct(options.WantedDIDs), distinct(options.WantedSubjects), distinct(options.WantedCollections)
	if len(collections) > MaxCollections {
		return nil, fmt.Errorf("the filter has %d collections, over the limit of %d", len(collections), MaxCollections)
	}
	f := &Filter{collections: map[string]bool{}, maxSize: max(0, options.MaxMessageSizeBytes)}
	f.digest = sha256.Sum256(fmt.Appendf(nil, "%s %s %q %q %d", quoted(dids), quoted(subjects), collections, distinct(options.Kinds), f.maxSize))
	for _, pattern := range collections {
		if err := f.addCollection(pattern); err != nil {
			return nil, err
		}
	}
	var badAuthor, badSubject error
	f.authors, badAuthor = newAccounts(dids, "DIDs")
	f.subjects, badSubject = newAccounts(subjects, "subjects")
	return f, cmp.Or(badAuthor, badSubject, f.setKinds(options.Kinds))
}

// ID names the messages that the filter takes from a version of the records feed, in a shard. It is stored, so it must not change.
func (f *Filter) ID(v2 bool, shard model.Shard) model.FilterID {
	sum := sha256.Sum256(fmt.Appendf(f.digest[:len(f.digest):len(f.digest)], "%t %s", v2, shard))
	return model.FilterID(sum[:])
}

// quoted is a quicker %q for valid DIDs, which have nothing to escape.
func quoted(dids []string) string {
	if len(dids) == 0 {
		return "[]"
	}
	return `["` + strings.Join(dids, `" "`) + `"]`
}

func distinct(entries []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(entries)))
}

var otherKinds = []string{"identity", "account", "sync"}

func (f *Filter) setKinds(wanted []string) error {
	known := append([]string{"commit"}, otherKinds...)
	for _, kind := range distinct(wanted) {
		i := slices.Index(known, kind)
		if i < 0 {
			return fmt.Errorf("kinds takes commit, identity, account or sync, but has %.100q", kind)
		}
		f.kinds = append(f.kinds, known[i])
	}
	if f.Collections() > 0 && !f.wantsKind("commit") {
		return errors.New("collections filters only commits, which kinds leaves out")
	}
	if f.subjects.Len() > 0 && !f.wantsKind("commit") {
		return errors.New("subjects filters only commits, which kinds leaves out")
	}
	return nil
}

func (f *Filter) wantsKind(kind string) bool { return f.kinds == nil || slices.Contains(f.kinds, kind) }

// NamesKinds reports whether the consumer has said which kinds it can take.
func (f *Filter) NamesKinds() bool { return f.kinds != nil }

func (f *Filter) addCollection(pattern string) error {
	prefix, isPrefix := strings.CutSuffix(pattern, ".*")
	example := pattern
	if isPrefix {
		example = prefix + ".a.a"
	}
	if _, err := syntax.ParseNSID(example); err != nil {
		return fmt.Errorf("the filter takes an NSID, or a prefix such as app.bsky.feed.*, but has %.100q", pattern)
	}
	if isPrefix {
		f.prefixes = append(f.prefixes, prefix+".")
	} else {
		f.collections[strings.Clone(pattern)] = true // it may be part of a long URL
	}
	return nil
}

// Size is about how many bytes the filter's DIDs take, here and in the index of live filters.
func (f *Filter) Size() int64 { return 25 * int64(f.authors.Len()+f.subjects.Len()) }

// Authors are the accounts whose events the filter wants. With none it wants those of all.
func (f *Filter) Authors() *Accounts { return &f.authors }

// Subjects are the accounts to one of which a wanted record refers. With none it need not refer to any.
func (f *Filter) Subjects() *Accounts { return &f.subjects }

// DIDs counts the authors.
func (f *Filter) DIDs() int { return f.authors.Len() }

// Collections counts the collections and prefixes that the filter names. With none it wants all.
func (f *Filter) Collections() int { return len(f.collections) + len(f.prefixes) }

// WantsAll reports whether the filter leaves nothing out.
func (f *Filter) WantsAll() bool {
	return f.DIDs() == 0 && f.subjects.Len() == 0 && f.Collections() == 0 && f.maxSize == 0 && f.kinds == nil
}

// Narrow reports whether the segments' guides know what the filter asks.
func (f *Filter) Narrow() bool {
	return f.DIDs() > 0 || f.subjects.Len() > 0 || f.Collections() > 0 || f.NamesKinds()
}

// Interest is what a topic decides about a message. Its author and its size may still rule it out.
type Interest uint8

// The interests.
const (
	Unwanted  Interest = iota
	BySubject          // if its record refers to one of the subjects. A delete has no record
	Wanted
)

// Interest takes a jetstream.Event's Topic.
func (f *Filter) Interest(topic string) Interest {
	switch {
	case !f.WantsCollection(topic):
		return Unwanted
	case f.subjects.Len() > 0 && !strings.HasPrefix(topic, "#"):
		return BySubject
	}
	return Wanted
}

// WantsCollection takes a jetstream.Event's Topic.
func (f *Filter) WantsCollection(topic string) bool {
	if kind, isNoOp := strings.CutPrefix(topic, "#"); isNoOp {
		return f.wantsKind(kind)
	}
	return f.wantsKind("commit") && (f.Collections() == 0 || f.collections[topic] ||
		slices.ContainsFunc(f.prefixes, func(prefix string) bool { return strings.HasPrefix(topic, prefix) }))
}

// WantsSize takes the length of a message before compression.
func (f *Filter) WantsSize(bytes int) bool { return f.maxSize == 0 || bytes <= f.maxSize }
