package event

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// The values of a header's op.
const (
	opMessage = 1
	opError   = -1
)

// Parse reads one frame.
//
// With ErrFraming the Event is nil. With ErrInvalid or ErrTooLarge it holds the
// Kind, and the Seq and DID if they could be read. A frame of Unknown kind is no
// error, and also has its Seq and DID.
func Parse(frame []byte) (*Event, error) {
	if ev := scanCommit(frame); ev != nil {
		return ev, nil
	}
	return parseAny(frame)
}

func parseAny(frame []byte) (*Event, error) {
	kind, body, err := cutFrame(frame)
	if err != nil {
		return nil, err
	}
	f := readFields(kind, body)
	ev := &Event{Kind: kind}
	if kind == Info || kind == Error {
		ev.readNotice(&f)
		return ev, nil
	}
	err = ev.readCommon(&f)
	switch {
	case kind == Unknown:
		return ev, nil
	case len(frame) > MaxFrameSize:
		return ev, tooLarge("frame", len(frame), MaxFrameSize)
	case err != nil:
	case kind == Commit:
		if err = ev.readCommit(&f); err == nil {
			ev.Ops, err = readOps([]Op{}, f.ops)
		}
	case kind == Sync:
		err = ev.readRevAndBlocks(&f, MaxSyncBlocks)
	case kind == Identity:
		ev.readIdentity(&f)
	case kind == Account:
		err = ev.readAccount(&f)
	}
	return ev, err
}

func cutFrame(frame []byte) (Kind, cbor.Value, error) {
	header, rest, err := cbor.Cut(frame)
	if err != nil {
		return Unknown, nil, fmt.Errorf("%w: header: %w", ErrFraming, err)
	}
	body, rest, err := cbor.Cut(rest)
	if err != nil {
		return Unknown, nil, fmt.Errorf("%w: body: %w", ErrFraming, err)
	}
	if !body.IsMap() || len(rest) > 0 {
		return Unknown, nil, fmt.Errorf("%w: the body is not exactly one map", ErrFraming)
	}
	var op, t cbor.Value
	for name, value := range header.Fields() {
		switch string(name) {
		case "op":
			op = value
		case "t":
			t = value
		}
	}
	switch number, ok := op.Int(); {
	case !ok:
		return Unknown, nil, fmt.Errorf("%w: the header has no op", ErrFraming)
	case number == opError:
		return Error, body, nil
	case number == opMessage:
		return kindOf(t), body, nil
	}
	return Unknown, body, nil
}

func kindOf(t cbor.Value) Kind {
	if name, _ := t.Text(); len(name) > 0 && name[0] == '#' {
		for kind := Commit; kind <= Info; kind++ {
			if string(name[1:]) == kindNames[kind] {
				return kind
			}
		}
	}
	return Unknown
}

// fields holds the known fields of any body; nil if absent. Of a repeated field
// the last counts, for the checks and for the frame that is written out alike.
type fields struct {
	seq, did, repo, time, rev, since, commit, prevData, blocks, ops, tooBig cbor.Value
	handle, active, status, name, error, message, records                   cbor.Value
}

func readFields(kind Kind, body cbor.Value) (f fields) {
	for name, value := range body.Fields() {
		if field := f.named(name); field != nil && !value.IsNull() {
			*field = value
		}
	}
	if kind == Commit {
		f.did = f.repo
	}
	return f
}

func (f *fields) named(name []byte) *cbor.Value {
	switch string(name) {
	case "seq":
		return &f.seq
	case "did":
		return &f.did
	case "repo":
		return &f.repo
	case "time":
		return &f.time
	case "rev":
		return &f.rev
	case "since":
		return &f.since
	case "commit":
		return &f.commit
	case "prevData":
		return &f.prevData
	case "blocks":
		return &f.blocks
	case "ops":
		return &f.ops
	case "records":
		return &f.records
	case "tooBig":
		return &f.tooBig
	case "handle":
		return &f.handle
	case "active":
		return &f.active
	case "status":
		return &f.status
	case "name":
		return &f.name
	case "error":
		return &f.error
	case "message":
		return &f.message
	}
	return nil
}

func invalid(field string) error {
	return fmt.Errorf("%w: %s is missing or malformed", ErrInvalid, field)
}

func tooLarge(what string, size, limit int) error {
	return fmt.Errorf("%w: %s: %d, over the limit of %d", ErrTooLarge, what, size, limit)
}

// readCommon reads as much as it can, so that a refusal can name its event.
func (ev *Event) readCommon(f *fields) (err error) {
	text, _ := f.did.Text()
	if did, syntaxErr := syntax.ParseDID(string(text)); syntaxErr == nil {
		ev.DID = did.String()
	} else {
		err = invalid("the DID")
	}
	if seq, ok := f.seq.Int(); ok && seq >= 0 {
		ev.Seq = seq
	} else {
		err = invalid("seq")
	}
	ev.Time = readTime(f.time)
	return err
}

// readTime gives zero for a time that some consumer would refuse.
func readTime(v cbor.Value) time.Time {
	text, _ := v.Text()
	var t time.Time
	if t.UnmarshalText(text) != nil || t.Unix() < 0 || t.UTC().Year() > 9999 {
		return time.Time{}
	}
	return t.UTC()
}

func (ev *Event) readRevAndBlocks(f *fields, limit int) error {
	text, _ := f.rev.Text()
	ev.Rev, _ = tid.Parse(text)
	if ev.Rev == 0 {
		return invalid("rev")
	}
	blocks, ok := f.blocks.Bytes()
	if !ok {
		return invalid("blocks")
	}
	if len(blocks) > limit {
		return tooLarge("bytes of blocks", len(blocks), limit)
	}
	ev.Blocks = blocks
	return nil
}

// readCommit leaves out the ops.
func (ev *Event) readCommit(f *fields) (err error) {
	if err = ev.readRevAndBlocks(f, MaxCommitBlocks); err != nil {
		return err
	}
	ev.Commit = readCID(f.commit)
	if ev.Commit.IsZero() {
		return invalid("commit")
	}
	ev.PrevData = readCID(f.prevData)
	if ev.PrevData.IsZero() && f.prevData != nil {
		return invalid("prevData")
	}
	// Some hosts write "" for null.
	if text, ok := f.since.Text(); f.since != nil && (!ok || len(text) > 0) {
		if ev.Since, err = tid.Parse(text); err != nil {
			return invalid("since")
		}
	}
	// Such a commit leaves ops out, and without prevData nothing would show it.
	if tooBig, _ := f.tooBig.Bool(); tooBig && ev.PrevData.IsZero() {
		return fmt.Errorf("%w: the host marked it tooBig", ErrTooLarge)
	}
	return nil
}

func readCID(v cbor.Value) cid.CID {
	link, _ := v.Link()
	c, _ := link.CID()
	return c
}

func (ev *Event) readIdentity(f *fields) {
	text, _ := f.handle.Text()
	if handle, err := syntax.ParseHandle(string(text)); err == nil {
		ev.Handle = handle.String()
	}
}

func (ev *Event) readAccount(f *fields) error {
	var ok bool
	if ev.Active, ok = f.active.Bool(); !ok {
		return invalid("active")
	}
	if text, _ := f.status.Text(); len(text) <= maxStatusSize && utf8.Valid(text) {
		ev.Status = string(text)
	}
	return nil
}

func (ev *Event) readNotice(f *fields) {
	if ev.Kind == Error {
		f.name = f.error
	}
	ev.Name, ev.Message = readDiagnostic(f.name), readDiagnostic(f.message)
}

// readDiagnostic returns text that is only ever shown, cut to a bounded size.
func readDiagnostic(v cbor.Value) string {
	text, _ := v.Text()
	return strings.ToValidUTF8(string(text[:min(len(text), maxDiagnosticSize)]), "")
}
