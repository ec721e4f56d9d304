// Package render turns blocks into the forms in which consumers take them, and picks
// each consumer's messages from those. It does no I/O.
package render

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/system/work"
)

// Form is a way to write events. The zero value is that of a block itself.
type Form struct {
	Records     bool // JSON, and not frames
	V2          bool // with Records: in the second version of Jetstream's format
	Compression Compression
}

// String names the form for an operator.
func (f Form) String() string {
	name := "frames"
	if f.Records {
		name = "records"
	}
	if f.V2 {
		name += "-v2"
	}
	return name + [...]string{Uncompressed: "", Deflate: "+deflate", DeflateEach: "+deflate-each", Zstd: "+zstd"}[f.Compression]
}

// Source is the form that this one is made from. Frames are made from none.
func (f Form) Source() Form {
	if f.Compression == Uncompressed {
		return Form{}
	}
	f.Compression = Uncompressed
	return f
}

// Make returns a block in a form, given the same in the form's source. It keeps no reference to that.
func Make(source *block.Block, form Form, untimed model.Untimed) (*block.Block, error) {
	w := workspaces.Get().(*workspace)
	w.slot = work.Enter(source.Class())
	defer w.release()
	if form.Compression == Uncompressed {
		return w.renderRecords(source, form, untimed)
	}
	return w.compress(source, form), nil
}

var lastID atomic.Uint64

// workspace is the memory that rendering reuses.
type workspace struct {
	out         bytes.Buffer
	message     []byte
	events      []block.Event
	subjects    []block.Subject
	slot        work.Slot
	collections map[string]uint32
	event       jetstream.Event
}

var workspaces = sync.Pool{New: func() any { return &workspace{collections: map[string]uint32{}} }}

// add leaves an empty payload without a message.
func (w *workspace) add(ev block.Event, header ws.Header, payload []byte) {
	if len(payload) > 0 {
		header.Fin, header.Length = true, int64(len(payload))
		_ = ws.WriteHeader(&w.out, header) // a buffer takes everything
		w.out.Write(payload)
	}
	ev.End = uint32(w.out.Len())
	w.events, w.slot = append(w.events, ev), w.slot.Renew()
}

// finish copies the messages out.
func (w *workspace) finish(source *block.Block, subjects []block.Subject) *block.Block {
	b := *source
	b.ID, b.Data, b.Events, b.Subjects = lastID.Add(1), bytes.Clone(w.out.Bytes()), slices.Clone(w.events), slices.Clone(subjects)
	return &b
}

func (w *workspace) release() {
	w.slot.Leave()
	w.out.Reset()
	w.events, w.subjects = w.events[:0], w.subjects[:0]
	clear(w.collections)
	workspaces.Put(w)
}

func (w *workspace) renderRecords(source *block.Block, form Form, untimed model.Untimed) (*block.Block, error) {
	write := w.event.Append
	if form.V2 {
		write = w.event.AppendV2
	}
	for i, ev := range source.Events {
		ev.Micros = cmp.Or(ev.Micros, untimed.Micros(ev.Seq))
		messages, err := w.event.Load(source.Frame(i), ev.Seq, ev.Micros)
		if err != nil {
			return nil, fmt.Errorf("the frame of seq %d: %w", ev.Seq, err)
		}
		account := filter.FingerprintOf(w.event.DID())
		if messages == 0 { // a redaction would give it one, and must find it here
			w.add(ev, ws.Header{}, nil)
			w.subjects = append(w.subjects, block.Subject{})
		}
		for part := range messages {
			w.message = write(w.message[:0], part)
			w.add(ev, ws.Header{OpCode: ws.OpText}, w.message)
			w.subjects = append(w.subjects, block.Subject{Account: account, Collection: w.number(w.event.Topic(part)), Size: uint32(len(w.message))})
			ev.Micros++
		}
	}
	b := w.finish(source, w.subjects)
	b.Detail, b.Collections = model.WithoutProofs, make([]string, len(w.collections))
	for name, number := range w.collections {
		b.Collections[number] = name
	}
	return b, nil
}

func (w *workspace) number(collection []byte) uint32 {
	number, known := w.collections[string(collection)]
	if !known {
		number = uint32(len(w.collections))
		w.collections[string(collection)] = number
	}
	return number
}
