// Package jetstream writes the messages of the records feed, and reads those that
// its clients send. The formats are those of Jetstream: version 1 with more kinds, and version 2.
package jetstream

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
)

var (
	errAbsent   = errors.New("the host did not give the record")
	errRepeated = errors.New("the record is that of an earlier operation of this commit, with the same CID")
)

// Event writes the messages of one frame. It can be loaded again to reuse its memory.
type Event struct {
	frame    []byte
	view     event.View
	seq      int64
	blocks   []car.Section
	repeated int
	spare    int
}

// Load takes a canonical frame, with or without proofs, and any aside, and returns how many messages it has.
func (e *Event) Load(frame, aside []byte, seq int64) (messages int, err error) {
	e.frame, e.seq, e.repeated, e.spare = frame, seq, 0, event.SpareJSONBytes
	if err := cmp.Or(e.view.Load(frame), e.view.AddAside(aside)); err != nil {
		return 0, err
	}
	if len(e.view.Ops) > 0 {
		_, e.blocks, _ = car.Sections(e.blocks[:0], e.view.Blocks) // a record that is not found gets a note
	}
	switch e.view.Kind {
	case event.Commit:
		return len(e.view.Ops), nil
	case event.Sync, event.Identity, event.Account:
		return len(e.view.Ops) + 1, nil // a #sync that stands for a commit comes after its ops
	}
	return 0, nil
}

// Blocks is the CAR of a commit.
func (e *Event) Blocks() []byte { return e.view.Blocks }

// DID names the event's account.
func (e *Event) DID() []byte { return e.view.DID }

// Kind is that of message i.
func (e *Event) Kind(i int) event.Kind {
	if i < len(e.view.Ops) {
		return event.Commit
	}
	return e.view.Kind
}

var kindTopics = func() (topics [event.Error + 1][]byte) {
	for kind := range topics {
		topics[kind] = slices.Clip([]byte("#" + event.Kind(kind).String()))
	}
	return topics
}()

// Topic is what a filter asks of message i: its collection, or if it is no op then # and its kind. It must not be modified.
func (e *Event) Topic(i int) []byte {
	if i >= len(e.view.Ops) {
		return kindTopics[e.view.Kind]
	}
	collection, _, _ := bytes.Cut(e.view.Ops[i].Path, []byte("/"))
	return collection
}

// Append appends message i, with its time. Call it for each message once, in order.
func (e *Event) Append(dst []byte, i int, micros int64) []byte {
	kind := e.Kind(i).String()
	dst = appendName(dst, `{"did":"`, e.view.DID)
	dst = strconv.AppendInt(append(dst, `,"time_us":`...), micros, 10)
	dst = strconv.AppendInt(append(dst, `,"cursor":`...), e.seq, 10)
	dst = appendName(appendName(dst, `,"kind":"`, kind), `,"`, kind)
	return append(e.appendFields(append(dst, ":{"...), i), "}}"...)
}

// appendFields appends what both versions say of message i.
func (e *Event) appendFields(dst []byte, i int) []byte {
	v := &e.view
	switch e.Kind(i) {
	case event.Commit:
		return e.appendCommit(dst, i)
	case event.Sync:
		dst = appendName(appendName(dst, `"did":"`, v.DID), `,"rev":"`, v.Rev)
	case event.Identity:
		dst = appendText(appendName(dst, `"did":"`, v.DID), `,"handle":`, v.Handle)
	default:
		dst = appendName(strconv.AppendBool(append(dst, `"active":`...), v.Active), `,"did":"`, v.DID)
	}
	dst = strconv.AppendInt(append(dst, `,"seq":`...), e.seq, 10)
	return appendName(appendText(dst, `,"status":`, v.Status), `,"time":"`, v.Time)
}

func (e *Event) appendCommit(dst []byte, i int) []byte {
	op := &e.view.Ops[i]
	collection, key, _ := bytes.Cut(op.Path, []byte("/"))
	dst = appendName(dst, `"rev":"`, e.view.Rev)
	dst = appendName(dst, `,"operation":"`, op.Action.String())
	dst = appendName(appendName(dst, `,"collection":"`, collection), `,"rkey":"`, key)
	if op.CID == nil {
		return dst
	}
	dst, err := e.appendRecord(append(dst, `,"record":`...), i)
	if err != nil { // the record must stay an object: common clients drop a message without one
		dst = appendText(append(dst, "{}"...), `,"note":`, err.Error())
	}
	return append(op.CID.AppendText(append(dst, `,"cid":"`...)), '"')
}

func (e *Event) appendRecord(dst []byte, i int) ([]byte, error) {
	record, err := e.record(i)
	if err != nil {
		return dst, err
	}
	start, limit := len(dst), event.MaxSwelling*len(record)+e.spare
	dst, err = cbor.AppendJSON(dst, record, limit)
	e.spare = min(e.spare, limit-(len(dst)-start))
	if errors.Is(err, cbor.ErrTooLong) {
		e.spare = 0
	}
	return dst, err
}

// appendName is for values whose syntax was checked, and has nothing to escape.
func appendName[S string | []byte](dst []byte, opening string, name S) []byte {
	return append(append(append(dst, opening...), name...), '"')
}

// appendText leaves out an empty text.
func appendText[S string | []byte](dst []byte, key string, text S) []byte {
	if len(text) > 0 {
		dst, _ = jsontext.AppendQuote(append(dst, key...), text) // it replaces what is not UTF-8
	}
	return dst
}

// Progress says that a stream has sent or passed over everything up to a seq and a time.
func Progress(seq, micros int64) []byte {
	dst := strconv.AppendInt([]byte(`{"did":"","time_us":`), micros, 10)
	return append(strconv.AppendInt(append(dst, `,"cursor":`...), seq, 10), `,"kind":"progress"}`...)
}

// Notice is a message of kind event.Info or event.Error. Its time must be
// safe to resume at, since stock clients save that of every message.
func Notice(kind event.Kind, name, message string, micros int64) []byte {
	dst := strconv.AppendInt([]byte(`{"did":"","time_us":`), micros, 10)
	dst = appendName(appendName(dst, `,"kind":"`, kind.String()), `,"`, kind.String())
	return append(appendText(appendText(dst, `:{"name":`, name), `,"message":`, message), "}}"...)
}
