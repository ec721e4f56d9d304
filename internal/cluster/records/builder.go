package records

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// fullRows and one more event fit in a block, so any range of one file does.
	fullRows = jetstream.MaxBlockRows - 1024
	// A lookup decodes a whole page for one row. Deaths and digests are only ever read in bulk, and so have larger ones.
	pageBytes, bulkPageBytes = 32 << 10, 1 << 20
	pageRows                 = 4096
	maxTopics                = 1024 // and twice as many in each higher tier
)

// Builder makes one file. The zero value is empty.
type Builder struct {
	// These are set for a digest.
	Tier    uint8
	Omitted []string
	// Labelled gives the file a Label, with that Origin.
	Labelled bool
	Origin   model.ExtentID

	file    model.KeptFile
	topics  map[string][]*draftPage
	keys    []uint32
	lastDID string
}

type draftPage struct {
	jetstream.Block
	first, last int64
	fullBytes   int
}

// largePages have been full. They are for the topics that have filled one, since most fill none.
var largePages = sync.Pool{New: func() any { return new(draftPage) }}

func (p *draftPage) full() bool { return p.Rows == pageRows || p.Bytes >= p.fullBytes }

func (p *draftPage) finish() []byte {
	defer work.Enter(work.Upkeep).Leave()
	frame := p.Page()
	if p.full() {
		p.Reset()
		largePages.Put(p)
	}
	return frame
}

var kindTopics = map[jetstream.RowKind][]byte{jetstream.IdentityRow: []byte("#identity"), jetstream.AccountRow: []byte(AccountTopic), jetstream.SyncRow: []byte(SyncTopic)}

// TopicOf is a row's collection, or else the topic of its kind. It must not be modified.
func TopicOf(r *jetstream.Row) []byte {
	if len(r.Collection) == 0 {
		return kindTopics[r.Kind]
	}
	return r.Collection
}

// Add copies a row, which must fit.
func (b *Builder) Add(r *jetstream.Row) {
	switch {
	case IsPaused(r):
		b.add([]byte(PausedTopic), r)
	case IsMark(r):
		b.add([]byte(MarksTopic), r)
	case len(r.Collection) == 0:
		b.add(kindTopics[r.Kind], r)
	case len(b.topics) >= maxTopics<<b.Tier && b.topics[string(r.Collection)] == nil:
		b.add([]byte(mixedTopic), r)
	default:
		b.add(r.Collection, r)
	}
}

// AddDeath notes that a row ends the earlier ones of its path or, if it has none, of its account.
func (b *Builder) AddDeath(r *jetstream.Row) { b.addDeath(r, false) }

// AddLeaving is AddDeath for a delete after which the account is not known to have a record in the collection.
func (b *Builder) AddLeaving(r *jetstream.Row) { b.addDeath(r, true) }

// AddEnd is AddDeath for an #account after which none of the earlier records may be recalled.
func (b *Builder) AddEnd(r *jetstream.Row) { b.addDeath(r, true) }

// AddSparing is AddDeath for a sync that leaves the earlier rows as spare ones.
func (b *Builder) AddSparing(r *jetstream.Row) { b.addDeath(r, true) }

// AddUnproved notes that an account may have deleted records of a head whose root is not known. Those become spare.
func (b *Builder) AddUnproved(did string, seq int64) {
	b.AddDeath(&jetstream.Row{Seq: seq, Kind: unprovedRow, DID: []byte(did)})
}

const unprovedRow = jetstream.IdentityRow

// CopyDeath takes a row of DeathsTopic.
func (b *Builder) CopyDeath(r *jetstream.Row) { b.addDeath(r, isLast(r)) }

// lastMark is the rev of the death that empties a collection, completes an entry, ends an account or leaves spare rows.
var lastMark = []byte("last")

func isLast(death *jetstream.Row) bool { return len(death.Rev) > 0 }

func (b *Builder) addDeath(r *jetstream.Row, last bool) {
	death := jetstream.Row{Seq: r.Seq, Kind: r.Kind, DID: r.DID, Collection: r.Collection, Rkey: r.Rkey}
	b.file.Deaths++
	if last {
		death.Rev = lastMark
	}
	b.add([]byte(DeathsTopic), &death)
}

// pieceRow is the one kind of row under DeathsTopic that ends no record. Its key is a collection, so that no scope leaves it out.
const pieceRow = jetstream.CreateRow

// AddPiece notes that an account's entry has come as far as a seq, with a record of some collection or with none.
func (b *Builder) AddPiece(did, collection string, seq int64, last bool) {
	r := &jetstream.Row{Seq: seq, Kind: pieceRow, DID: []byte(did), Rkey: []byte(collection)}
	if !r.Fits() { // nor does any record of that collection
		r.Rkey = nil
	}
	b.addDeath(r, last)
}

// AddReturn notes that an account is active at a seq.
func (b *Builder) AddReturn(did string, seq int64) { b.AddPiece(did, "", seq, false) }

// AddRoster notes that all rows of some seqs are of accounts with those keys.
func (b *Builder) AddRoster(seqs model.SeqRange, keys Keys) {
	b.add([]byte(RostersTopic), &jetstream.Row{Seq: seqs.Last, Micros: seqs.After, Kind: jetstream.CreateRow, Payload: keys})
}

// Roster undoes AddRoster.
func Roster(r *jetstream.Row) (model.SeqRange, Keys) {
	return model.SeqRange{After: r.Micros, Last: r.Seq}, r.Payload
}

func (b *Builder) add(topic []byte, r *jetstream.Row) {
	pages := b.topics[string(topic)]
	if n := len(pages); n == 0 || pages[n-1].full() {
		if b.topics == nil {
			b.topics = map[string][]*draftPage{}
		}
		p := new(draftPage)
		if n > 0 {
			p = largePages.Get().(*draftPage)
		}
		p.first, p.last, p.fullBytes, pages = r.Seq, r.Seq, pageBytes, append(pages, p)
		if b.Tier > 0 || string(topic) == DeathsTopic {
			p.fullBytes = bulkPageBytes
		}
		b.topics[string(topic)] = pages
	}
	p := pages[len(pages)-1]
	before := p.Bytes
	p.Add(r)
	p.first, p.last = min(p.first, r.Seq), max(p.last, r.Seq)
	b.file.Rows, b.file.Bytes = b.file.Rows+1, b.file.Bytes+uint32(p.Bytes-before)
	if string(r.DID) != b.lastDID {
		b.lastDID = string(r.DID)
		b.keys = append(b.keys, model.ShardKey(b.lastDID))
	}
}

// Rows counts the deaths too.
func (b *Builder) Rows() int64 { return int64(b.file.Rows) }

// Equals reports whether rows that were all in a file are the whole of it.
func (b *Builder) Equals(f *model.KeptFile) bool {
	return b.file.Rows == f.Rows && b.file.Bytes == f.Bytes
}

// Full reports whether the file is to end, given the limit on its Bytes.
func (b *Builder) Full(limit uint32) bool { return b.file.Rows >= fullRows || b.file.Bytes >= limit }

func (b *Builder) eachPage(yield func(string, *draftPage) bool) {
	for _, topic := range slices.Sorted(maps.Keys(b.topics)) {
		for _, p := range b.topics[topic] {
			if !yield(topic, p) {
				return
			}
		}
	}
}

// Number gives imported rows the seqs that follow one, by topic, so that no two pages overlap.
func (b *Builder) Number(after int64) {
	for _, p := range b.eachPage {
		p.Renumber(after)
		p.first, p.last = after+1, after+int64(p.Rows)
		after = p.last
	}
}

// Finish returns the file, and notes its sizes and counts in f.
func (b *Builder) Finish(f *model.KeptFile) []byte {
	d := Directory{Omitted: b.Omitted}
	if b.Labelled {
		d.Label = &Label{Clean: f.Clean, Origin: b.Origin}
	}
	var frames []*[]byte
	var compressions errgroup.Group
	compressions.SetLimit(machine.Cores())
	for topic, p := range b.eachPage {
		frame := new([]byte)
		d.Pages, frames = append(d.Pages, Page{Topic: topic, First: p.first, Last: p.last, Rows: uint32(p.Rows), Bytes: uint32(p.Bytes)}), append(frames, frame)
		compressions.Go(func() error { *frame = p.finish(); return nil })
	}
	_ = compressions.Wait() // none fails
	var keys Keys
	slices.Sort(b.keys)
	for _, key := range slices.Compact(b.keys) {
		keys = binary.LittleEndian.AppendUint32(keys, key)
	}
	size := len(keys)
	for i, frame := range frames {
		d.Pages[i].Length, d.Pages[i].Sum, size = uint32(len(*frame)), codec.Checksum(*frame), size+len(*frame)
	}
	d.KeysSum = codec.Checksum(keys)
	file := d.head()
	f.HeadSize, file = uint32(len(file)), slices.Grow(file, size)
	for _, frame := range frames {
		file = append(file, *frame...)
	}
	file = append(file, keys...)
	f.Size, f.Bytes, f.Rows, f.Deaths = uint32(len(file)), b.file.Bytes, b.file.Rows, b.file.Deaths
	*b = Builder{}
	return file
}
