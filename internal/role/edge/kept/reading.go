package kept

import (
	"fmt"
	"sort"
	"weak"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// Reading is a page in memory, or on its way there. All its readers share it, until a collection finds that none is
// just looking at it. So a crowd reads a page once, and one that stalls keeps nothing.
type Reading struct {
	Done   chan struct{}
	Weak   weak.Pointer[Reading] // to itself
	form   render.Form
	shows  uint64
	blocks []*block.Block
}

// Block returns the one in a form that continues from after, if there is one. Done must be closed. A nil reading has none.
func (r *Reading) Block(form render.Form, after model.Seq) *block.Block {
	if r == nil || r.form != form {
		return nil
	}
	if i := sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].Last > after }); i < len(r.blocks) && r.blocks[i].After <= after {
		return r.blocks[i]
	}
	return nil
}

// Reading returns that of a page, or nil.
func (f *Files) Reading(p *Page) *Reading {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return p.currentReading()
}

// currentReading leaves out one from before the page was checked for a redaction, which would pass for void.
func (p *Page) currentReading() *Reading {
	if r := p.reading.Value(); r != nil && r.shows == p.file.shows.Load() {
		return r
	}
	return nil
}

// Begin returns the reading of a page. If that is new, the caller must Read it or GiveUp.
func (f *Files) Begin(p *Page) (r *Reading, isNew bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r = p.currentReading(); r != nil {
		return r, false
	}
	r = &Reading{Done: make(chan struct{}), form: p.file.form, shows: p.file.shows.Load()}
	r.Weak = weak.Make(r)
	p.reading = r.Weak
	return r, true
}

// Read ends a reading. A page that cannot be read is forgotten, which is no error if it has gone already.
func (f *Files) Read(p *Page, r *Reading) (err error) {
	defer close(r.Done)
	blocks, err := p.read(p.size)
	if err == nil {
		r.blocks = blocks
	} else if f.Forget(p) {
		return fmt.Errorf("reading seqs %d to %d as %s: %w", p.seqs.After+1, p.seqs.Last, p.file.form, err)
	}
	return nil
}

// GiveUp ends a reading, and forgets its page.
func (f *Files) GiveUp(p *Page, r *Reading) {
	f.Forget(p)
	close(r.Done)
}
