package index

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// Keys are those of records, from From up to but without To.
type Keys struct{ From, To string }

// AllKeys has every one, since they are ASCII or begin so.
var AllKeys = Keys{To: "\xff"}

// Only has one key.
func Only(key string) Keys { return Keys{key, Above(key)} }

// Above is the least text above a key.
func Above(key string) string { return key + "\x00" }

// Has takes one.
func (k Keys) Has(key string) bool { return key >= k.From && key < k.To }

// IsEmpty reports that it has none.
func (k Keys) IsEmpty() bool { return k.From >= k.To }

// Query asks for the first of an account's records in a collection.
type Query struct {
	Account    Account
	Collection string
	Keys       Keys
	Descending bool
	// Count is how many are wanted.
	Count int
	// Scope is the collection's. Rows that it does not reach are left out.
	Scope *model.Scope
}

// Compare orders two keys as the query does.
func (q *Query) Compare(a, b string) int {
	if q.Descending {
		return strings.Compare(b, a)
	}
	return strings.Compare(a, b)
}

// Before returns those of its keys that come before one of them.
func (q *Query) Before(key string) Keys {
	if q.Descending {
		return Keys{Above(key), q.Keys.To}
	}
	return Keys{q.Keys.From, key}
}

// After returns those of its keys that follow the first ones.
func (q *Query) After(first Keys) Keys {
	if q.Descending {
		return Keys{q.Keys.From, first.From}
	}
	return Keys{first.To, q.Keys.To}
}

// Single is the newest row of a key, unless a stretch has a newer one.
type Single struct {
	Kind Kind
	records.Span
}

// Found names every row that can be the newest of some keys.
type Found struct {
	// Keys are the first of the query's, and are not empty.
	Keys    Keys
	Singles map[string]Single
	// Stretches may have other keys too.
	Stretches []records.Span
	// Last is the last of the Keys that a single has, or that begins a stretch. It is empty if there is none.
	Last string
}

type foundStretch struct {
	records.Span
	firstKey string // in the query's order
	rows     int
}

// search is one under way.
type search struct {
	cursor
	Query
	singles   map[string]Single
	stretches []foundStretch
	prefix    []byte
}

var idleSearches = sync.Pool{New: func() any { return new(search) }}

// Find returns about as many rows as the query wants. Some may not count, so its caller goes on with the keys After.
func (s Snapshot) Find(q Query) (Found, error) {
	f := idleSearches.Get().(*search)
	defer idleSearches.Put(f)
	f.Query, f.singles, f.stretches, f.err = q, map[string]Single{}, f.stretches[:0], nil
	for r := range s.runs {
		f.open(r)
		if seriesOf(r.Seqs) == importedSeries {
			f.addStretches()
		}
		if r.OnlyStretches {
			continue
		}
		f.prefix = appendPath(f.prefix[:0], q.Account, q.Collection, singles)
		if q.Descending {
			f.addLastSingles()
		} else {
			f.addFirstSingles()
		}
	}
	f.narrow()
	found := Found{Keys: f.Keys, Singles: f.singles}
	pass := func(key string) {
		if found.Keys.Has(key) && (found.Last == "" || q.Compare(key, found.Last) > 0) {
			found.Last = key
		}
	}
	for _, stretch := range f.stretches {
		found.Stretches = append(found.Stretches, stretch.Span)
		pass(stretch.firstKey)
	}
	for key := range f.singles {
		pass(key)
	}
	return found, f.err
}

// addStretches goes through all of the collection, since they may overlap. Each has about a hundred rows.
func (f *search) addStretches() {
	f.prefix = appendPath(f.prefix[:0], f.Account, f.Collection, stretches)
	for more := f.seek(f.prefix); more && bytes.HasPrefix(f.path, f.prefix); more = f.next() {
		lowest := f.path[len(f.prefix):]
		if string(lowest) >= f.Keys.To {
			return
		}
		if string(f.highestKey) < f.Keys.From || !f.Scope.Reaches(f.lastSeq) {
			continue
		}
		stretch := foundStretch{Span: f.span(f.Collection), rows: int(f.rows)}
		if f.Descending {
			stretch.firstKey = string(f.highestKey)
		} else {
			stretch.firstKey = string(lowest)
		}
		f.stretches = append(f.stretches, stretch)
	}
}

// addSingle takes the cursor's entry, which has the prefix, and reports whether it is of the query.
func (f *search) addSingle() bool {
	key := f.path[len(f.prefix):]
	if string(key) < f.Keys.From || string(key) >= f.Keys.To || !f.Scope.Reaches(f.seq) {
		return false
	}
	if f.seq > f.singles[string(key)].Last {
		f.singles[string(key)] = Single{f.kind, f.span(f.Collection)}
	}
	return true
}

// addFirstSingles takes one key more than is wanted, which shows where those end.
func (f *search) addFirstSingles() {
	var last []byte
	isOne := f.Keys == Only(f.Keys.From)
	more := f.seek(append(f.prefix, f.Keys.From...))
	for keys := 0; more && keys <= f.Count && bytes.HasPrefix(f.path, f.prefix) && string(f.path[len(f.prefix):]) < f.Keys.To; more = f.next() {
		if bytes.Equal(f.path, last) || !f.addSingle() {
			continue
		} else if isOne {
			return
		}
		keys, last = keys+1, append(last[:0], f.path...)
	}
}

// addLastSingles takes whole blocks, since those can be read only forwards. The lowest key that it meets may have newer rows in the block before.
func (f *search) addLastSingles() {
	met := map[string]bool{}
	lowest, ended := slices.Concat(f.prefix, []byte(f.Keys.From)), false
	for block := f.blockBefore(append(f.prefix, f.Keys.To...)); !ended && len(met) <= f.Count && f.load(block); block-- {
		for f.nextInBlock() {
			if bytes.Compare(f.path, lowest) < 0 {
				ended = true
			} else if bytes.HasPrefix(f.path, f.prefix) && f.addSingle() {
				met[string(f.path[len(f.prefix):])] = true
			}
		}
	}
}

// narrow leaves the first keys, of which it has every row.
func (f *search) narrow() {
	if len(f.singles) > f.Count {
		f.Keys = f.Before(slices.SortedFunc(maps.Keys(f.singles), f.Compare)[f.Count])
	}
	slices.SortFunc(f.stretches, func(a, b foundStretch) int { return f.Compare(a.firstKey, b.firstKey) })
	rows := 0
	for i, stretch := range f.stretches {
		before := f.Before(stretch.firstKey)
		if before.IsEmpty() { // it begins before the keys, so it is not known how many of them it has
			continue
		}
		if !f.Keys.Has(stretch.firstKey) {
			f.stretches = f.stretches[:i]
			break
		}
		if rows >= f.Count && stretch.firstKey != f.stretches[i-1].firstKey {
			f.Keys, f.stretches = before, f.stretches[:i]
			break
		}
		rows += stretch.rows
	}
	maps.DeleteFunc(f.singles, func(key string, _ Single) bool { return !f.Keys.Has(key) })
}

// Accounts gives the least account that is wanted, from one on.
type Accounts func(from Account) (next Account, found bool)

// Among takes those of some DIDs that are in a shard.
func Among(dids []string, shard model.Shard) Accounts {
	var accounts []Account
	for _, did := range dids {
		if account := AccountOf([]byte(did)); shard.Has(uint32(account >> 32)) {
			accounts = append(accounts, account)
		}
	}
	slices.Sort(accounts)
	return func(from Account) (Account, bool) {
		i, _ := slices.BinarySearch(accounts, from)
		if i == len(accounts) {
			return 0, false
		}
		return accounts[i], true
	}
}

// Within takes a shard that is not the whole.
func Within(shard model.Shard) Accounts {
	return func(from Account) (Account, bool) {
		key, of := uint64(from>>32), uint64(shard.Of)
		key += (uint64(shard.Index) + of - key%of) % of
		return max(from, Account(key<<32)), key <= math.MaxUint32
	}
}

// Spans returns, in order, those that have the rows of some accounts and topics within some seqs, but no mark.
// If there are more than about so many, it returns the first ones. They are all up to the seq that it gives.
func (s Snapshot) Spans(accounts Accounts, wanted func(topic string) bool, seqs model.SeqRange, most int) (spans []records.Span, through int64, _ error) {
	keepFirst := func() {
		slices.SortFunc(spans, func(a, b records.Span) int { return cmp.Compare(a.After, b.After) })
		if len(spans) > most {
			spans, seqs.Last = spans[:most], spans[most].After
		}
	}
	var c cursor
	for r := range s.runs {
		if r.Seqs.Last <= seqs.After || r.Seqs.After >= seqs.Last {
			continue
		}
		c.open(r)
		c.visit(accounts, wanted, func(topic string) {
			span := c.span(topic)
			span.After, span.Last = max(span.After, seqs.After), min(span.Last, seqs.Last)
			if span.After >= span.Last || c.kind == Mark {
				return
			}
			if spans = append(spans, span); len(spans) > 2*most {
				keepFirst()
			}
		})
		keepFirst()
	}
	return spans, seqs.Last, c.err
}

// visit calls take at each entry of some accounts and topics.
func (c *cursor) visit(accounts Accounts, wanted func(topic string) bool, take func(topic string)) {
	var path []byte
	topics := map[string]string{} // so that spans share them
	for more := c.next(); more; {
		next, found := accounts(c.account())
		if !found {
			return
		} else if next != c.account() {
			path = appendPath(path[:0], next, "", "")
			more = c.skipTo(path)
			continue
		}
		topic, met := topics[string(c.topic())]
		if !met {
			topic = string(c.topic())
			topics[topic] = topic
		}
		if !wanted(topic) {
			path = appendPath(path[:0], next, topic, topicEnd)
			more = c.skipTo(path)
			continue
		}
		path = appendPath(path[:0], next, topic, "\x00")
		for ; more && bytes.HasPrefix(c.path, path); more = c.next() {
			take(topic)
		}
	}
}
