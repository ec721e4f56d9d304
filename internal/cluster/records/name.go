package records

import (
	"encoding/base64"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A name has at most so many blocks, collections and shard keys.
const maxBlocks, MaxCollections, MaxKeys = 32, 100, 256

// Selection is the rows that a plan is for.
type Selection struct {
	_ struct{} `cbor:",toarray"`
	// Collections is empty if no commits are wanted, and Others has the topics of the other kinds.
	Collections model.Patterns
	Others      []string
	Keys        []uint32 // sorted shard keys; none for all accounts
	// Shard and Spans narrow it further, if they are set. Nodes before Version8 serve no name with either.
	Shard model.Shard `cbor:"-"`
	Spans Spans       `cbor:"-"`
	// Marks takes those of the collections, in place of all else. No client can ask for them.
	Marks bool `cbor:"-"`
	// Paused adds the collections' rows of PausedTopic.
	Paused bool `cbor:"-"`
}

// MayWant reports whether a page can have such rows.
func (s *Selection) MayWant(p *Page) bool { return s.WantsTopic(p.Topic) }

// WantsTopic is MayWant for every page of one.
func (s *Selection) WantsTopic(topic string) bool {
	switch {
	case s.Marks || topic == MarksTopic:
		return s.Marks && topic == MarksTopic
	case topic == PausedTopic:
		return s.Paused
	case topic == mixedTopic:
		return len(s.Collections) > 0
	case strings.HasPrefix(topic, "#"):
		return slices.Contains(s.Others, topic)
	}
	return topic != DeathsTopic && topic != RostersTopic && s.Collections.Cover(topic)
}

// Wants takes a row of a page that it may want.
func (s *Selection) Wants(p *Page, r *jetstream.Row) bool {
	if len(s.Keys) > 0 {
		if _, found := slices.BinarySearch(s.Keys, model.ShardKey(string(r.DID))); !found {
			return false
		}
	}
	if s.Shard.Of > 1 && !s.Shard.Has(model.ShardKey(string(r.DID))) {
		return false
	}
	return p.Topic != mixedTopic && p.Topic != MarksTopic && p.Topic != PausedTopic || s.Collections.Cover(string(r.Collection))
}

// Since is when the last import of its collections began. Imported rows come first, and yet are newer than all that came
// before then. So a backfill must not have the earlier syncs and statuses, at which a client would drop those rows.
func (s *Selection) Since(k *model.Keeping) (since int64) {
	for _, pattern := range s.Collections {
		if scope := k.Scope(pattern); scope != nil {
			since = max(since, scope.Since)
		}
	}
	return since
}

// Name is a segment as clients know it. It names no file, so it outlasts every merge, and any node can serve it.
type Name struct {
	_         struct{} `cbor:",toarray"`
	Selection Selection
	// Epoch and Tip are those of its plan.
	Epoch uint64
	Tip   int64
	// Tier is the highest in which the plan found its rows.
	Tier uint8
	// Block i has the seqs above Cuts[i], up to Cuts[i+1].
	Cuts []int64
	// OfClient says that its plan may be another history's.
	OfClient bool `cbor:"-"`
	// Joins adds the dead creates and the stubs of the accounts that are still in their collections. No client can ask for them.
	Joins bool `cbor:"-"`
	// Former reads the former scopes while their import is under way.
	Former bool `cbor:"-"`
	// Spare adds the spare rows.
	Spare bool `cbor:"-"`
	// Dead adds every row that a death has ended.
	Dead bool `cbor:"-"`
	// Pauses is that of a DeathSearch. No client can ask for these either.
	Pauses model.SeqRange `cbor:"-"`
}

const namePrefix, narrowPrefix, nameSuffix = "v1-", "v2-", ".jss"

// narrowName is how a name with a shard or spans is written.
type narrowName struct {
	_     struct{} `cbor:",toarray"`
	Name  *Name
	Shard [2]uint32
	Spans []byte
}

func (n *Name) String() string {
	if s := &n.Selection; s.Shard.Of > 1 || len(s.Spans) > 0 {
		narrow := narrowName{Name: n, Shard: [2]uint32{s.Shard.Index, s.Shard.Of}, Spans: s.Spans.pack()}
		return narrowPrefix + base64.RawURLEncoding.EncodeToString(codec.Marshal(&narrow)) + nameSuffix
	}
	return namePrefix + base64.RawURLEncoding.EncodeToString(codec.Marshal(n)) + nameSuffix
}

func decodeName(text string) *Name {
	text, ends := strings.CutSuffix(text, nameSuffix)
	if !ends || len(text) < len(namePrefix) {
		return nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text[len(namePrefix):])
	var narrow narrowName
	switch {
	case err != nil:
	case strings.HasPrefix(text, namePrefix) && codec.Unmarshal(encoded, &narrow.Name) == nil:
		return narrow.Name
	case strings.HasPrefix(text, narrowPrefix) && codec.Unmarshal(encoded, &narrow) == nil && narrow.Name != nil:
		s := &narrow.Name.Selection
		s.Shard, s.Spans = model.Shard{Index: narrow.Shard[0], Of: narrow.Shard[1]}, unpackSpans(narrow.Spans)
		if isShard := s.Shard.Of > 1 && len(narrow.Spans) == 0; isShard || len(s.Spans) > 0 && narrow.Name.Blocks() == 1 {
			return narrow.Name
		}
	}
	return nil
}

// ParseName returns nil for one that no plan can have given.
func ParseName(text string) *Name {
	n := decodeName(text)
	if n == nil || n.Blocks() < 1 || n.Blocks() > maxBlocks || !slices.IsSorted(n.Cuts) {
		return nil
	}
	if s := &n.Selection; len(s.Collections) > MaxCollections || len(s.Others) > len(kindTopics) || len(s.Keys) > MaxKeys || n.Cuts[n.Blocks()] > n.Tip || n.Tier > model.TopTier {
		return nil
	}
	return n
}

// Blocks counts them.
func (n *Name) Blocks() int { return len(n.Cuts) - 1 }

// Block returns the seqs of one.
func (n *Name) Block(i int) model.SeqRange {
	return model.SeqRange{After: n.Cuts[i], Last: n.Cuts[i+1]}
}

// Select returns the pages that can have wanted rows within some seqs, with their own seqs narrowed to those.
func (d *Directory) Select(seqs model.SeqRange, wanted func(*Page) bool) (pages []Page) {
	for i := range d.Pages {
		if p := &d.Pages[i]; p.Last > seqs.After && p.First <= seqs.Last && wanted(p) {
			pages = append(pages, *p)
			p = &pages[len(pages)-1]
			p.First, p.Last = max(p.First, seqs.After+1), min(p.Last, seqs.Last)
		}
	}
	return pages
}
