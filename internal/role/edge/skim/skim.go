// Package skim lets a crowd that is behind pass over the blocks that have nothing for it. The first
// to read a block notes its terms, and those who follow look their own up, for 64 blocks at a time. It does no I/O.
package skim

import (
	"math"
	"math/bits"
	"sort"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
)

const (
	runBlocks = 64
	sieveBits = 1 << 17
	// To scan a block takes as long as to look up so many terms.
	termsPerBlock = 16
	maxTerms      = runBlocks * termsPerBlock
	// These are about the memory of a term and of a run.
	termBytes, runBytes = 32, 3<<10 + sieveBits/8
	keep                = 20 * time.Second
)

// Notes hold for as long as no event changes, so a redaction needs new ones. They are safe for concurrent use.
type Notes struct {
	room int64

	mu      sync.RWMutex
	shelves map[render.Form]*block.Shelf[*run]
	runs    []*run // oldest first
	size    int64
}

// run is consecutive blocks.
type run struct {
	form  render.Form
	began time.Time
	after model.Seq
	ends  []end                  // it only grows, and never moves
	terms map[filter.Term]uint64 // with a bit for each block that has it
	// sieve rules out most other terms. Each would cost several misses of the processor's cache in the map.
	sieve [sieveBits / 64]uint64
}

func (r *run) sieveAt(term filter.Term) (word *uint64, bit uint64) {
	return &r.sieve[term%sieveBits/64], 1 << (term % 64)
}

// end is all that one needs of a block who passes over it.
type end struct {
	last   model.Seq
	micros int64
	event  block.Event // the last so far, if any
}

func (r *run) Range() model.SeqRange {
	return model.SeqRange{After: r.after, Last: r.ends[len(r.ends)-1].last}
}

func (r *run) size() int64 { return runBytes + termBytes*int64(len(r.terms)) }

// New returns notes that take about so many bytes at most.
func New(bytes int64) *Notes {
	return &Notes{room: bytes, shelves: map[render.Form]*block.Shelf[*run]{}}
}

// Tend drops the old ones.
func (n *Notes) Tend(now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trim(now)
}

func (n *Notes) trim(now time.Time) {
	for len(n.runs) > 0 && (n.size > n.room || now.Sub(n.runs[0].began) > keep) {
		oldest := n.runs[0]
		n.shelves[oldest.form].Remove(oldest)
		n.runs[0], n.runs, n.size = nil, n.runs[1:], n.size-oldest.size()
	}
}

// extract is what a run has for one filter.
type extract struct {
	after  model.Seq
	ends   []end
	wanted uint64
}

func (e *extract) has(after model.Seq) bool {
	return len(e.ends) > 0 && e.after <= after && after < e.ends[len(e.ends)-1].last
}

func (e *extract) firstAbove(after model.Seq) int {
	return sort.Search(len(e.ends), func(i int) bool { return e.ends[i].last > after })
}

func (n *Notes) lookUp(form render.Form, after model.Seq, terms []filter.Term) (e extract) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if r := n.shelves[form].Find(after); r != nil {
		e.after, e.ends = r.after, r.ends
		if left := len(e.ends) - e.firstAbove(after); left*termsPerBlock < len(terms) {
			e.wanted, terms = math.MaxUint64, nil
		}
		for _, term := range terms {
			if word, bit := r.sieveAt(term); *word&bit != 0 {
				e.wanted |= r.terms[term]
			}
		}
	}
	return e
}

func (n *Notes) add(form render.Form, after model.Seq, b *block.Block) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.shelves[form] == nil {
		n.shelves[form] = block.NewShelf[*run]()
	}
	shelf, now := n.shelves[form], time.Now()
	if shelf.Find(after) != nil {
		return
	}
	r, next := shelf.Find(after-1), end{last: b.Last, micros: b.LastMicros}
	if r == nil || len(r.ends) == runBlocks {
		r = &run{form: form, began: now, after: after, ends: make([]end, 0, runBlocks), terms: map[filter.Term]uint64{}}
		n.runs = append(n.runs, r)
	} else {
		shelf.Remove(r)
		n.size, next.event = n.size-r.size(), r.ends[len(r.ends)-1].event
	}
	for term := range b.Terms(after) {
		word, bit := r.sieveAt(term)
		*word |= bit
		r.terms[term] |= 1 << len(r.ends)
	}
	if count := len(b.Events); count > 0 {
		next.event = b.Events[count-1]
		next.event.End = 0
	}
	r.ends = append(r.ends, next)
	shelf.Put(r)
	n.size += r.size()
	n.trim(now)
}

// Reader is one consumer's way to the notes. The zero value is ready, and it is not safe for concurrent use.
type Reader struct {
	notes  *Notes
	filter *filter.Filter
	terms  []filter.Term // none if the filter is too wide
	last   extract
	passed *block.Block
}

func feedOf(form render.Form) render.Form { return render.Form{Records: form.Records, V2: form.V2} }

// Pass returns a block without messages that stands for as many as are known to have nothing for the filter, or nil.
// It is valid until the next call.
func (r *Reader) Pass(notes *Notes, want render.Want) *block.Block {
	if notes != r.notes || want.Filter != r.filter {
		*r = Reader{notes: notes, filter: want.Filter}
		if want.Filter != nil && max(want.Filter.DIDs(), want.Filter.Subjects().Len()) <= maxTerms {
			r.terms = want.Filter.Terms()
		}
	}
	if len(r.terms) > 0 && !r.last.has(want.After) {
		r.last = notes.lookUp(feedOf(want.Form), want.After, r.terms)
	}
	if !r.last.has(want.After) {
		return nil
	}
	ends := r.last.ends
	first := r.last.firstAbove(want.After)
	wanted := min(first+bits.TrailingZeros64(r.last.wanted>>first), len(ends))
	if wanted == first {
		return nil
	}
	e := &ends[wanted-1]
	if r.passed == nil {
		r.passed = new(block.Block)
	}
	b := r.passed
	b.After, b.Last, b.LastMicros, b.Events = want.After, e.last, e.micros, b.Events[:0]
	if e.event.Seq > want.After {
		b.Events = append(b.Events, e.event)
	}
	return b
}

// Note takes the block that was read since Pass had returned nil.
func (r *Reader) Note(want render.Want, b *block.Block) {
	complete := len(b.Cover) == 0 && (!want.Form.Records || len(b.Subjects) >= len(b.Events))
	if complete && len(r.terms) > 0 && !r.last.has(want.After) && len(r.notes.lookUp(feedOf(want.Form), want.After, nil).ends) == 0 {
		r.notes.add(feedOf(want.Form), want.After, b)
	}
}
