package event

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// PieceMark stands before the seq of a stored piece, where a frame has its header. No frame begins so.
const PieceMark = "\x65piece"

const pieceVersion = 1

var errBadPiece = errors.New("a piece of a repository entry is malformed")

// PiecePart says what a piece is for. The values are stored on disk and never change.
type PiecePart uint8

const (
	// Erased is what a redaction leaves of a piece.
	Erased PiecePart = iota
	// Opening is the sync with which an entry begins.
	Opening
	// Rows are some of the account's records, and LastRows end the entry.
	Rows
	LastRows
	// Owing says that the account's records are owed, and cannot be sent yet.
	Owing
)

// Piece is a stored event that only the second version of the records feed shows. It has no frame.
type Piece struct {
	Part PiecePart
	DID  string
	// Rev is that of the head of which the piece is true, and an Opening has its signed Commit block.
	Rev    tid.TID
	Commit []byte
	Rows   []Row // at most MaxOps
	// Outdates says that the account's tree has changed in ways that no event shows. Only kept records heed it.
	Outdates bool
	// Unproved says that it may have.
	Unproved bool
	// Spares goes with Outdates or an Opening, and says that the kept rows may be needed until an entry has ended.
	Spares bool
	// Repeats says that no sync has opened the entry, so its rows take the place of any that are kept.
	Repeats bool
}

// Row is one record of a repository.
type Row struct {
	Path   string
	Link   cid.Link
	Record []byte // empty if the host did not give it
}

// IsPiece takes what stands before the seq in a stored event.
func IsPiece(before []byte) bool { return string(before) == PieceMark }

// Append appends what follows the seq in a stored piece. It is a map, to which a later release may add fields.
func (p *Piece) Append(dst []byte) []byte {
	dst = cbor.AppendMap(dst, 4+countIf(len(p.Rows) > 0)+countIf(len(p.Commit) > 0)+countIf(p.Unproved)+countIf(p.Spares)+countIf(p.Repeats)+countIf(p.Outdates))
	dst = cbor.AppendInt(cbor.AppendText(dst, "v"), pieceVersion)
	dst = appendRev(appendText(dst, "did", p.DID), "rev", p.Rev)
	dst = cbor.AppendInt(cbor.AppendText(dst, "part"), int64(p.Part))
	if len(p.Rows) > 0 {
		dst = cbor.AppendArray(cbor.AppendText(dst, "rows"), len(p.Rows))
	}
	for _, row := range p.Rows {
		// A link that the record gives is left out, since it would be a third of a compressed row.
		named, _ := row.Link.CID()
		ownLink := named != cid.Sum(row.Record)
		dst = cbor.AppendBytes(cbor.AppendText(cbor.AppendArray(dst, 2+countIf(ownLink)), row.Path), row.Record)
		if ownLink {
			dst = cbor.AppendLink(dst, row.Link)
		}
	}
	if len(p.Commit) > 0 {
		dst = cbor.AppendBytes(cbor.AppendText(dst, "commit"), p.Commit)
	}
	if p.Unproved {
		dst = cbor.AppendBool(cbor.AppendText(dst, "doubts"), true)
	}
	if p.Spares {
		dst = cbor.AppendBool(cbor.AppendText(dst, "spares"), true)
	}
	if p.Repeats {
		dst = cbor.AppendBool(cbor.AppendText(dst, "repeats"), true)
	}
	if p.Outdates {
		dst = cbor.AppendBool(cbor.AppendText(dst, "outdates"), true)
	}
	return dst
}

// ParsePiece undoes Append. The piece points into stored.
func ParsePiece(stored []byte) (*Piece, error) {
	body, rest, err := cbor.Cut(stored)
	if err != nil || len(rest) > 0 {
		return nil, errBadPiece
	}
	fields := map[string]cbor.Value{}
	for name, value := range body.Fields() {
		fields[string(name)] = value
	}
	if version, _ := fields["v"].Int(); version > pieceVersion {
		return nil, fmt.Errorf("a piece has format %d, and this program reads up to %d: run a newer driftwood", version, pieceVersion)
	}
	did, _ := fields["did"].Text()
	rev, _ := fields["rev"].Text()
	part, hasPart := fields["part"].Int()
	count, _ := fields["rows"].Len()
	if len(did) == 0 || !hasPart || part < 0 || part > int64(Owing) || count > MaxOps {
		return nil, errBadPiece
	}
	p := &Piece{Part: PiecePart(part), DID: string(did)}
	p.Rev, _ = tid.Parse(rev)
	p.Commit, _ = fields["commit"].Bytes()
	p.Unproved, _ = fields["doubts"].Bool()
	p.Spares, _ = fields["spares"].Bool()
	p.Repeats, _ = fields["repeats"].Bool()
	p.Outdates, _ = fields["outdates"].Bool()
	for item := range fields["rows"].Items() {
		row, ok := parseRow(item)
		if !ok {
			return nil, errBadPiece
		}
		p.Rows = append(p.Rows, row)
	}
	return p, nil
}

func parseRow(item cbor.Value) (row Row, ok bool) {
	var cells [3]cbor.Value
	filled := 0
	for cell := range item.Items() {
		filled += copy(cells[filled:], []cbor.Value{cell})
	}
	path, _ := cells[0].Text()
	row.Path = string(path)
	if row.Record, ok = cells[1].Bytes(); ok && cells[2] == nil {
		row.Link = cid.Sum(row.Record).Link()
	} else if ok {
		row.Link, ok = cells[2].Link()
	}
	return row, ok && ValidPath(path)
}

// AppendFrame appends a frame with the same messages on the records feed: a #sync for an Opening, and
// otherwise a #commit that creates the rows. Only a View can read the latter, since it has no signed commit.
func (p *Piece) AppendFrame(dst []byte, seq int64, at time.Time) []byte {
	ev := NewSync(p.DID, p.Rev, p.Commit)
	if p.Part != Opening {
		ev.Kind = Commit
	}
	for _, row := range p.Rows {
		ev.Ops = append(ev.Ops, Op{Action: Create, Path: []byte(row.Path), CID: row.Link})
		if len(row.Record) > 0 {
			ev.Blocks = binary.AppendUvarint(ev.Blocks, uint64(len(row.Link)+len(row.Record)))
			ev.Blocks = append(append(ev.Blocks, row.Link...), row.Record...)
		}
	}
	frame, slot := ev.AppendCanonical(nil, at)
	return append(AppendSeq(append(dst, frame[:slot]...), seq), frame[slot:]...)
}

// Change is what a commit did to one path. It has no Link if that was a delete.
type Change struct {
	Row
	Creates bool
}

// Changes copies the ops and the signed block out of a verified #commit or #sync.
func (ev *Event) Changes(commit cid.CID) (changes []Change, signed []byte) {
	_, blocks, _ := car.Sections(nil, ev.Blocks)
	copyOf := func(link cid.Link) []byte {
		block, _ := car.Find(blocks, link)
		return bytes.Clone(block.Data)
	}
	for i := 0; i < len(ev.Ops) && ev.Kind == Commit; i++ {
		op := &ev.Ops[i]
		change := Change{Row{Path: string(op.Path), Link: bytes.Clone(op.CID)}, op.Action == Create}
		if Repeats(ev.Ops, i) {
			change.Record = changes[indexOfLink(ev.Ops, op.CID)].Record
		} else if op.CID != nil {
			change.Record = copyOf(op.CID)
		}
		changes = append(changes, change)
	}
	return changes, copyOf(commit.Link())
}

func indexOfLink(ops []Op, link cid.Link) int {
	return slices.IndexFunc(ops, func(op Op) bool { return bytes.Equal(op.CID, link) })
}
