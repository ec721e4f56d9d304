package backfill

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/role/backfill/index"
)

// A list ends once its records have listBytes. A step of one looks at mostStepKeys, when many of them turn out dead.
const listBytes, mostStepKeys = 2 << 20, 8192

// lookupPatience outlasts an election, and the writing of a file.
const lookupPatience = 8 * time.Second

// listTime ends a list that is still passing deleted records, so that the next can go on from there.
const listTime = lookupPatience / 2

// The reasons for which a lookup is refused, beside those of a plan.
var (
	ErrOwed  = errors.New("this relay lacks some of the account's records, and is fetching them: try again later, or ask its host")
	ErrUnfit = errors.New("the account has a record there that this relay cannot keep, such as one with a key of over 255 bytes: ask its host")
)

// UnservedError refuses an account that is inactive, or that the relay does not know.
type UnservedError struct{ control.KeptStatus }

func (UnservedError) Error() string { return "the account is not active" }

// Record is one that counts.
type Record struct {
	Key   string
	Value []byte
}

// Listing asks for an account's records in a collection.
type Listing struct {
	DID, Collection string
	// Cursor, unless it is empty, is the key after which to go on.
	Cursor     string
	Descending bool
	Limit      int
}

// Get returns nil if there is no such record. Like List, it shows every event that had a seq at the call.
func (s *Server) Get(ctx context.Context, did, collection, key string) (value []byte, _ error) {
	path := jetstream.Row{Collection: []byte(collection), Rkey: []byte(key)}
	if !path.Fits() {
		records.Shorten(&path)
	}
	err := s.look(ctx, did, collection, func(ctx context.Context, l *lookup) error {
		l.query.Keys = index.Only(string(path.Rkey))
		found, _, err := l.first(ctx, 1)
		value = nil
		if len(found) > 0 {
			value = found[0].Value
		}
		return err
	})
	return value, err
}

// shortenedKeys are those that records.Shorten gives.
var shortenedKeys = index.Keys{From: "/", To: "0"}

// List returns the first records by their keys, and the cursor from which to go on. It gives fewer than the limit only if
// those are the last, are large, or lie among very many deleted ones.
func (s *Server) List(ctx context.Context, asked Listing) (found []Record, cursor string, _ error) {
	until := time.Now().Add(listTime)
	err := s.look(ctx, asked.DID, asked.Collection, func(ctx context.Context, l *lookup) (err error) {
		if l.state.Marked > 0 { // nothing says where in the list such a record belongs
			l.query.Keys = shortenedKeys
			_, _, err = l.first(ctx, 1)
		}
		if err != nil || l.query.Collection != asked.Collection {
			return err
		}
		l.query.Keys, l.query.Descending = index.AllKeys, asked.Descending
		if asked.Cursor != "" {
			l.query.Keys = l.query.After(index.Only(asked.Cursor))
		}
		l.until = until
		found, cursor, err = l.first(ctx, asked.Limit)
		return err
	})
	return found, cursor, err
}

// lookup reads one account's records in one collection, as they stood at a moment.
type lookup struct {
	*Server
	*moment
	did   string
	query index.Query
	until time.Time // if it is set, when to stop at the next key
}

// look calls read once the moment's view and changes make up the account's records.
func (s *Server) look(ctx context.Context, did, collection string, read func(context.Context, *lookup) error) error {
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	selection := &records.Selection{Collections: model.Patterns{collection}}
	return persist(ctx, func() error {
		m, err := s.now(ctx, did, []string{did})
		if err != nil {
			return err
		}
		if err := s.admitNow(m.state, selection, 0); err != nil {
			return err
		}
		switch {
		case !m.status.Known || m.status.Status.Inactive:
			return UnservedError{m.status}
		case m.status.Owed && m.state.Scope(collection).Epoch >= m.status.OwedFrom:
			return ErrOwed
		}
		if due := m.due(func(c *change) bool { return c.opaque }); due > 0 || m.view == nil || m.err != nil {
			if _, err := s.awaitFiles(ctx, m.state, due); err != nil {
				return err
			}
			return errAgain
		}
		l := &lookup{Server: s, moment: m, did: did}
		l.query = index.Query{Account: index.AccountOf([]byte(did)), Collection: collection[:min(len(collection), math.MaxUint8)], Scope: m.state.Scope(collection)}
		return read(ctx, l)
	})
}

// first returns the first records of the query's keys, and a key up to which those are all. That is empty if there are none.
func (l *lookup) first(ctx context.Context, limit int) (found []Record, through string, _ error) {
	bytes, least, most := 0, 1, mostStepKeys
	for q := l.query; len(found) < limit && bytes < listBytes && !q.Keys.IsEmpty(); {
		q.Count = min(max(limit-len(found), least), most)
		named, err := l.view.index.Find(q)
		if err != nil {
			return nil, "", l.indexer.note(err)
		}
		spans, size := spansOf(named)
		if size > records.SpanBytes && q.Count > 1 {
			most = q.Count / 2
			continue
		}
		rows, err := l.newest(ctx, named, spans, size)
		if err != nil {
			return nil, "", err
		}
		keys := slices.SortedFunc(maps.Keys(rows), q.Compare)
		for _, key := range keys[:min(len(keys), limit-len(found))] {
			if records.IsMark(rows[key]) {
				return nil, "", ErrUnfit
			}
			found, bytes = append(found, Record{key, rows[key].Payload}), bytes+len(rows[key].Payload)
		}
		if len(found) > 0 {
			through = found[len(found)-1].Key
		}
		overdue := !l.until.IsZero() && time.Now().After(l.until)
		if overdue && len(found) < limit && named.Last != "" && !q.After(named.Keys).IsEmpty() {
			if through == "" || q.Compare(named.Last, through) > 0 {
				through = named.Last
			}
			break
		}
		q.Keys, least, most = q.After(named.Keys), min(2*least, mostStepKeys), min(2*most, mostStepKeys)
	}
	return found, through, nil
}

// spansOf gives those that are to be read, and their size.
func spansOf(named index.Found) (spans records.Spans, size int64) {
	spans = named.Stretches
	for _, single := range named.Singles {
		if single.Kind == index.Mark {
			single.Topic = records.MarksTopic
		}
		if single.Kind != index.Delete {
			spans = append(spans, single.Span)
		}
	}
	for _, span := range spans {
		size += span.Bytes
	}
	spans.Sort()
	return spans, size
}

// newest returns the row that counts for each of the keys that has one.
func (l *lookup) newest(ctx context.Context, named index.Found, spans records.Spans, size int64) (map[string]*jetstream.Row, error) {
	newest := map[string]*jetstream.Row{}
	read := &spanRead{state: l.state, spans: spans, mostBytes: 2*size + records.SpanBytes, room: l.lookupMemory}
	read.wants = func(_ *records.Page, r *jetstream.Row) bool {
		return string(r.Rkey) >= named.Keys.From && string(r.Rkey) < named.Keys.To && string(r.DID) == l.did && string(r.Collection) == l.query.Collection
	}
	if err := l.withSpans(ctx, read, func(rows []jetstream.Row) error {
		return l.view.deaths.search(ctx, func(search *records.DeathSearch) {
			search.Until = l.view.state.Through
			sieve := records.Sieve{Keeping: &l.state.Keeping, Deaths: search, AsOf: search.Until}
			for i := range rows {
				r := &rows[i]
				last := newest[string(r.Rkey)]
				if r.Seq >= named.Singles[string(r.Rkey)].Last && (last == nil || last.Seq < r.Seq) && sieve.Counts(r) {
					newest[string(r.Rkey)] = r
				}
			}
		})
	}); err != nil {
		return nil, err
	}
	for _, changes := range l.changes {
		for i := range changes {
			c := &changes[i]
			if c.event > l.state.Bounds.Head || string(c.Collection) != l.query.Collection || !named.Keys.Has(string(c.Rkey)) {
				continue
			}
			newest[string(c.Rkey)] = &c.Row
			if c.Kind == jetstream.DeleteRow {
				delete(newest, string(c.Rkey))
			}
		}
	}
	return newest, nil
}
