package export

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/atproto/verify"
)

// A listed row is its record's place, the lengths of its path and its link, and those two.
const rowHeader = 8 + 4 + 4

func parseRowHeader(header []byte) (at blockSpan, pathSize, namesSize int) {
	pathSize = int(binary.LittleEndian.Uint32(header[8:]))
	return blockSpan(binary.LittleEndian.Uint64(header)), pathSize, pathSize + int(binary.LittleEndian.Uint32(header[12:]))
}

var errShared = fmt.Errorf("%w: too many paths share its records", ErrTooLarge)

// nowhere is the place of a record that the export lacks.
const nowhere blockSpan = math.MaxUint64

// LargeRecord is the size above which a List keeps no buffer for one, since many lists wait at once.
const LargeRecord = 64 << 10

// List reads a verified repository's records from the disk, in the order of their paths. It
// needs no memory for the repository's size, and is not safe for concurrent use.
type List struct {
	Head   verify.Head
	Commit []byte // the signed block
	// Missing counts the records that the export lacks, which are left out, and Size is that of its blocks.
	Missing int
	Size    int64
	// Salvaged is set once Complete has found any.
	Salvaged bool

	room       int64 // for the bytes of more records
	data, rows *scratch
	unread     *bufio.Reader
	header     [rowHeader]byte
	lent       []byte
}

// List takes over the records of a Repo that has kept them and is Proved, or gave ErrRecordsMissing. It leaves out any key
// that is not a collection and a record key, for which no feed has a message. The list outlives the Repo.
func (r *Repo) List() (_ *List, err error) {
	if !r.treeProved || r.kept == nil {
		return nil, errors.New("the export is not verified, or its records were not kept")
	} else if r.kept.failure != nil {
		return nil, r.kept.failure
	}
	l := &lister{room: r.limits.listedBytes, walk: walk{yield: r.Yield, nodes: r.nodes}, wanted: pairs{spill{file: r.present.file}, r.present.seed}}
	l.rows = r.newScratch()
	if root := r.commit.Head.Root; root != mst.EmptyRoot {
		err = l.list(root, mst.RootPosition, 0)
	}
	if err == nil {
		err = l.join(&r.kept.spans)
	}
	if err != nil {
		return nil, errors.Join(err, l.rows.close())
	}
	list := &List{Head: r.commit.Head, Commit: r.commitBlock, Missing: l.missingRecords, Size: r.kept.data.size, room: l.room, data: r.kept.data, rows: l.rows}
	list.unread, r.kept = bufio.NewReader(io.NewSectionReader(l.rows, 0, l.rows.size)), nil
	return list, nil
}

// lister writes the rows without their places, and then fills those in.
type lister struct {
	walk
	rows   *scratch
	wanted pairs // the offset of each row
	row    []byte
	room   int64
}

func (l *lister) list(c cid.CID, at mst.Position, depth int) error {
	if err := l.step(); err != nil {
		return err
	}
	_, node, err := l.load(c, at, depth)
	for i := 0; err == nil && i <= len(node.Entries); i++ {
		if child := node.Child(i); child != nil {
			err = l.list(*child, at.Below(&node, i), depth+1)
		}
		if err == nil && i < len(node.Entries) && event.ValidPath(node.Entries[i].Key) {
			err = l.add(node.Entries[i].Key, node.Entries[i].Value)
		}
	}
	return err
}

func (l *lister) add(path []byte, link cid.Link) error {
	l.row = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(l.row[:0], 0), uint32(len(path)))
	l.row = append(append(binary.LittleEndian.AppendUint32(l.row, uint32(len(link))), path...), link...)
	return cmp.Or(l.wanted.add(link, uint64(l.rows.size)), l.rows.append(l.row))
}

func (l *lister) join(spans *pairs) error {
	known := map[uint64]uint64{}
	for partition := range partitions {
		if l.wanted.isEmpty(partition) {
			continue
		}
		clear(known)
		err := spans.each(partition, func(fingerprint, at uint64) { known[fingerprint] = at })
		unread := l.wanted.each(partition, func(fingerprint, row uint64) {
			if err = cmp.Or(err, l.step()); err == nil {
				at, found := known[fingerprint]
				l.room -= int64(blockSpan(at).length())
				if !found {
					at, l.missingRecords = uint64(nowhere), l.missingRecords+1
				}
				err = l.rows.overwrite(binary.LittleEndian.AppendUint64(l.row[:0], at), int64(row))
			}
		})
		if l.room < 0 {
			err = errShared
		}
		if err = cmp.Or(err, unread); err != nil {
			return err
		}
	}
	return nil
}

// Next returns the next record, or io.EOF.
func (l *List) Next() (event.Row, error) {
	path, link, record, err := l.Lend()
	if len(record) <= LargeRecord {
		record = bytes.Clone(record)
	}
	return event.Row{Path: string(path), Link: bytes.Clone(link), Record: record}, err
}

// NextIsLarge reports whether the next record may be a LargeRecord.
func (l *List) NextIsLarge() bool {
	header, err := l.unread.Peek(rowHeader)
	return err == nil && blockSpan(binary.LittleEndian.Uint64(header)).length() > LargeRecord
}

// Lend is Next, with bytes that are valid until the next call.
func (l *List) Lend() (path []byte, link cid.Link, record []byte, err error) {
	header, at, pathSize, namesSize := l.header[:], nowhere, 0, 0
	for at == nowhere && err == nil {
		if _, err := io.ReadFull(l.unread, header); err != nil {
			return nil, nil, nil, err
		}
		if at, pathSize, namesSize = parseRowHeader(header); at == nowhere {
			_, err = l.unread.Discard(namesSize)
		}
	}
	if err == nil {
		row := l.buffer(namesSize, at.length())
		path, link, record = row[:pathSize], row[pathSize:namesSize], row[namesSize:]
		if _, err = io.ReadFull(l.unread, row[:namesSize]); err == nil {
			err = l.data.read(record, at.offset())
		}
	}
	if err != nil {
		return nil, nil, nil, fmt.Errorf("reading a kept record: %s", err.Error()) // not wrapped, since it is no end
	}
	if digest, _ := link.Digest(); digest != cid.Sum(record) {
		return nil, nil, nil, fmt.Errorf("the kept record of %q is damaged", path)
	}
	return path, link, record, nil
}

func (l *List) buffer(names, record int) []byte {
	if record > LargeRecord {
		return make([]byte, names+record)
	}
	l.lent = slices.Grow(l.lent[:0], names+record)[:names+record]
	return l.lent
}

// Close frees the list's disk space.
func (l *List) Close() error { return errors.Join(l.data.close(), l.rows.close()) }
