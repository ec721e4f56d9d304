// Package index finds an account's rows among the kept records. It lies in one node's data folder, and is made from the files.
//
// It names rows by their seqs, so it outlasts every merge and purge of those files. It may name a row that is dead or
// gone, and never leaves one out: whoever reads the row decides whether it counts. It reads no kept file itself.
//
// It is two series of sorted runs, one for imported rows and one for the log's. Each run has the rows of some seqs.
package index

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// Account stands for a DID. Its upper half is the shard key.
type Account uint64

// AccountOf hashes a DID.
func AccountOf(did []byte) Account {
	sum := sha256.Sum256(did)
	return Account(binary.BigEndian.Uint64(sum[:]))
}

// Kind says what an entry names.
type Kind uint8

const (
	// Row is one row that is no delete and no mark.
	Row Kind = iota
	// Delete is the row of one.
	Delete
	// Mark stands for a record that the files cannot hold.
	Mark
	// stretch is imported rows that lie side by side. An import has all of an account's so, which keeps its index small.
	stretch
	kindBits = 2
)

// sizeUnit keeps the size of most rows within the byte that has their kind.
const sizeUnit = 128

// A path is an account, a topic, one of these, and a record's key. That of a stretch has its lowest key.
const (
	stretches = "\x00\x01"
	singles   = "\x00\x02"
	topicEnd  = "\x00\x03"
)

const accountBytes = 8

func appendPath(dst []byte, account Account, topic, class string) []byte {
	return append(append(binary.BigEndian.AppendUint64(dst, uint64(account)), topic...), class...)
}

// entry names some rows of one account and topic.
type entry struct {
	path  []byte
	seq   int64 // of the first row
	kind  Kind
	units int64 // the rows' size
	// These are set for a stretch.
	rows, lastSeq int64
	highestKey    []byte
}

// compare puts the newest row of a path first.
func compare(a, b *entry) int {
	if order := bytes.Compare(a.path, b.path); order != 0 {
		return order
	}
	return cmp.Compare(b.seq, a.seq)
}

func (e *entry) account() Account { return Account(binary.BigEndian.Uint64(e.path)) }

func (e *entry) topic() []byte {
	return e.path[accountBytes:][:bytes.IndexByte(e.path[accountBytes:], 0)]
}

func (e *entry) span(topic string) records.Span {
	return records.Span{Topic: topic, SeqRange: model.SeqRange{After: e.seq - 1, Last: max(e.seq, e.lastSeq)}, Bytes: e.units * sizeUnit}
}

// Draft gathers the entries of a new run. The zero value is empty.
type Draft struct {
	entries []entry
	paths   []byte // the room for the next
	did     []byte
	account Account
	// imported are the imported rows, as they lie side by side. page counts those that have ended.
	imported []adjacent
	page     int
}

// Add takes the next row of a page.
func (d *Draft) Add(r *jetstream.Row) {
	topic := records.TopicOf(r)
	if !bytes.Equal(r.DID, d.did) {
		d.did, d.account = append(d.did[:0], r.DID...), AccountOf(r.DID)
	}
	single := entry{seq: r.Seq, units: unitsOf(int64(r.Size()))}
	switch {
	case records.IsMark(r):
		single.kind = Mark
	case r.Kind == jetstream.DeleteRow:
		single.kind = Delete
	case r.Seq < model.FirstLogRow && r.HasRecord():
		d.addToStretch(topic, r)
		return
	}
	if r.Seq < model.FirstLogRow {
		d.imported = append(d.imported, adjacent{entry: single})
	}
	d.put(single, d.account, topic, singles, r.Rkey)
}

func unitsOf(bytes int64) int64 { return (bytes + sizeUnit - 1) / sizeUnit }

func (d *Draft) put(e entry, account Account, topic []byte, class string, key []byte) {
	const longestPath, pathsBytes = 1 << 10, 16 << 10
	if cap(d.paths) < longestPath {
		d.paths = make([]byte, 0, pathsBytes)
	}
	path := append(appendPath(d.paths, account, string(topic), class), key...)
	e.path, d.paths = slices.Clip(path), path[len(path):]
	d.entries = append(d.entries, e)
}
