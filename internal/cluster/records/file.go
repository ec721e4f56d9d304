// Package records is the format of kept files, and the decisions about them: which rows still count,
// how a backfill is cut into blocks, and which files to merge. It does no I/O and reads no clock.
//
//	"DWKPT" | version | the size of the head, and its checksum | directory, in CBOR | pages | the shard keys of its accounts, sorted
//
// A page is a block of Jetstream's archive with the rows of one topic, in one or two frames.
package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Magic begins every kept file.
const Magic = "DWKPT"

const version = 1

// A topic is a collection, or # and a kind, or one of these.
const (
	// DeathsTopic has a row without payload for each that ends earlier ones.
	DeathsTopic = "!"
	// RostersTopic has, in a digest, the shard keys of each file below. They say whose rows a lost one had.
	RostersTopic = "@"
	// MarksTopic has a row without payload for each record that the format cannot hold.
	MarksTopic = "?"
	// PausedTopic has the records of inactive accounts whose deaths are gone. No backfill has them, but their hosts may never give them again.
	PausedTopic = "~"
	// AccountTopic and SyncTopic are those of two kinds.
	AccountTopic, SyncTopic = "#account", "#sync"
	// mixedTopic has the collections that a file has no more topics for.
	mixedTopic = "*"
)

// ErrDamaged means that a part of a file is not as it was written. Each has a checksum, since a bucket checks no range.
var ErrDamaged = errors.New("the file is damaged")

const directoryAt = len(Magic) + 1 + 4 + 4

// Page describes one. Its seqs lie from First to Last.
type Page struct {
	_           struct{} `cbor:",toarray"`
	Topic       string
	First, Last int64
	Rows, Bytes uint32
	// Offset is stored as 0, since the pages lie in order.
	Offset, Length uint32
	Sum            uint32
}

// Check takes the page's bytes.
func (p *Page) Check(frame []byte) error { return checkSum(frame, p.Sum) }

func checkSum(part []byte, sum uint32) error {
	if codec.Checksum(part) != sum {
		return ErrDamaged
	}
	return nil
}

// Directory lists a file's pages by topic.
type Directory struct {
	Pages []Page
	// Omitted are the topics whose rows a digest leaves to the tier below.
	Omitted []string `cbor:",omitempty"`
	// Label is set from Version7 on.
	Label *Label `cbor:",omitempty"`
	// Keys is the offset of the shard keys.
	Keys    uint32 `cbor:"-"`
	KeysSum uint32

	memory int64
	// overlaps is set unless each topic's pages follow one another in their seqs.
	overlaps bool
}

// Label says what had been taken out of a file's rows when it was written, for a history that does not list the file.
type Label struct {
	Clean int64 // as in model.KeptFile
	// Origin is set, from Version8 on, if this is what an erasure has left of that replaced file. It stands in for no other.
	Origin model.ExtentID `cbor:",omitempty"`
}

// CheckKeys takes the end of the file.
func (d *Directory) CheckKeys(keys Keys) error { return checkSum(keys, d.KeysSum) }

func (d *Directory) head() []byte {
	encoded := codec.Marshal(d)
	head := binary.LittleEndian.AppendUint32(append([]byte(Magic), version), uint32(directoryAt+len(encoded)))
	return append(binary.LittleEndian.AppendUint32(head, codec.Checksum(encoded)), encoded...)
}

// PrefixSize is that of what HeadSize needs.
const PrefixSize = uint32(directoryAt)

// HeadSize takes the beginning of any file, and gives 0 if that is no kept one.
func HeadSize(prefix []byte) uint32 {
	if len(prefix) < directoryAt || !bytes.HasPrefix(prefix, []byte(Magic)) {
		return 0
	}
	return binary.LittleEndian.Uint32(prefix[len(Magic)+1:])
}

// Check takes a whole file.
func Check(file []byte) error {
	d, err := ParseDirectory(file, uint32(len(file)))
	if err != nil {
		return err
	}
	for _, p := range d.Pages {
		err = cmp.Or(err, p.Check(file[p.Offset:][:p.Length]))
	}
	return cmp.Or(err, d.CheckKeys(file[d.Keys:]))
}

// Memory is about how much it takes.
func (d *Directory) Memory() int64 { return d.memory }

// ParseDirectory takes at least the head of a file of some size.
func ParseDirectory(head []byte, size uint32) (*Directory, error) {
	rest, isKept := bytes.CutPrefix(head, []byte(Magic))
	d := new(Directory)
	switch {
	case isKept && len(rest) > 0 && rest[0] > version:
		return nil, fmt.Errorf("a kept file has format %d, and this program reads up to %d: run a newer driftwood", rest[0], version)
	case !isKept || len(head) < directoryAt || rest[0] != version:
		return nil, ErrDamaged
	}
	end, sum := int64(binary.LittleEndian.Uint32(rest[1:])), binary.LittleEndian.Uint32(rest[5:])
	if end < int64(directoryAt) || end > int64(len(head)) || checkSum(head[directoryAt:end], sum) != nil || codec.Unmarshal(head[directoryAt:end], d) != nil {
		return nil, ErrDamaged
	}
	const pageMemory, topicMemory = 56, 96
	d.memory = int64(pageMemory*len(d.Pages) + topicMemory*(1+len(d.Omitted)))
	for i := range d.Pages {
		p := &d.Pages[i]
		p.Offset, end = uint32(end), end+int64(p.Length)
		if i > 0 && p.Topic == d.Pages[i-1].Topic {
			p.Topic = d.Pages[i-1].Topic // so that they share its bytes
			d.overlaps = d.overlaps || p.First <= d.Pages[i-1].Last
		} else {
			d.memory += topicMemory
		}
	}
	d.Keys = uint32(end)
	if end > int64(size) || (size-d.Keys)%4 != 0 {
		return nil, ErrDamaged
	}
	return d, nil
}

// Keys are a file's shard keys, as it stores them.
type Keys []byte

func (k Keys) at(i int) uint32 { return binary.LittleEndian.Uint32(k[4*i:]) }

// Has searches them.
func (k Keys) Has(key uint32) bool {
	_, found := sort.Find(len(k)/4, func(i int) int { return cmp.Compare(key, k.at(i)) })
	return found
}

// All yields them.
func (k Keys) All(yield func(uint32) bool) {
	for i := 0; i < len(k)/4 && yield(k.at(i)); i++ {
	}
}

// EachRow visits those of a page of a whole file, and mends that if need be.
func EachRow(file []byte, p *Page, visit func(*jetstream.Row)) error {
	frame := file[p.Offset:][:p.Length]
	rows, err := jetstream.ReadBlock(frame)
	if err != nil && p.Topic == DeathsTopic {
		if frame, err = MendDeaths(file, frame); err == nil {
			rows, err = jetstream.ReadBlock(frame)
		}
	}
	if err != nil {
		return err
	}
	for r := range rows {
		visit(r)
	}
	return nil
}
