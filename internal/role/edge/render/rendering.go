// Package render turns blocks into the forms in which consumers take them. It makes
// each form of a block once, when it is first wanted, and all consumers share it.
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

// rendering is a block in some form. It has one Event for each message, so a
// commit's seq may have none or several. It does not refer to its source.
type rendering struct {
	block.Block
	id     uint64
	passed atomic.Bool // by a consumer

	// Only records have these.
	subjects    []subject // of each message
	collections []string
}

// subject is what a filter asks of a message.
type subject struct {
	account    filter.Fingerprint
	collection uint32 // an index
	size       uint32 // before compression
}

var lastID atomic.Uint64

func (r *rendering) size() int64 {
	const subjectSize, collectionSize, overhead = 16, 48, 256
	return r.Size() + int64(subjectSize*len(r.subjects)+collectionSize*len(r.collections)+overhead)
}

// workspace is the memory that rendering reuses.
type workspace struct {
	out         bytes.Buffer
	message     []byte
	events      []block.Event
	subjects    []subject
	collections map[string]uint32
	event       jetstream.Event
}

var workspaces = sync.Pool{New: func() any { return &workspace{collections: map[string]uint32{}} }}

func (w *workspace) add(ev block.Event, header ws.Header, payload []byte) {
	header.Fin, header.Length = true, int64(len(payload))
	_ = ws.WriteHeader(&w.out, header) // a buffer takes everything
	w.out.Write(payload)
	ev.End = uint32(w.out.Len())
	w.events = append(w.events, ev)
}

// finish copies the messages out.
func (w *workspace) finish(source *block.Block) *rendering {
	return &rendering{id: lastID.Add(1), Block: block.Block{
		After: source.After, Last: source.Last, Seen: source.Seen, Data: bytes.Clone(w.out.Bytes()), Events: slices.Clone(w.events),
	}}
}

func (w *workspace) release() {
	w.out.Reset()
	w.events, w.subjects = w.events[:0], w.subjects[:0]
	clear(w.collections)
	workspaces.Put(w)
}

func renderRecords(source *block.Block, form Form, untimed model.Untimed) (*rendering, error) {
	w := workspaces.Get().(*workspace)
	defer w.release()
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
		for part := range messages {
			w.message = write(w.message[:0], part)
			w.add(ev, ws.Header{OpCode: ws.OpText}, w.message)
			w.subjects = append(w.subjects, subject{account, w.number(w.event.Topic(part)), uint32(len(w.message))})
			ev.Micros++
		}
	}
	r := w.finish(source)
	r.subjects, r.collections = slices.Clone(w.subjects), make([]string, len(w.collections))
	for name, number := range w.collections {
		r.collections[number] = name
	}
	return r, nil
}

func (w *workspace) number(collection []byte) uint32 {
	number, known := w.collections[string(collection)]
	if !known {
		number = uint32(len(w.collections))
		w.collections[string(collection)] = number
	}
	return number
}
