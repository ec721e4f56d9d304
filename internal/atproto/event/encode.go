package event

import (
	"bytes"
	"strconv"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// NewSync returns a #sync that says that an account is at a signed commit.
func NewSync(did string, rev tid.TID, commitBlock []byte) *Event {
	return &Event{Kind: Sync, DID: did, Rev: rev, Blocks: car.Single(commitBlock)}
}

// NewAccount returns an #account. The status may be "".
func NewAccount(did string, active bool, status string) *Event {
	return &Event{Kind: Account, DID: did, Active: active, Status: status}
}

// InfoFrame returns a whole #info frame. The message may be "".
func InfoFrame(name, message string) []byte {
	return appendNotice(appendHeader(nil, Info), "name", name, message)
}

// ErrorFrame returns a whole error frame. The message may be "".
func ErrorFrame(name, message string) []byte {
	header := cbor.AppendInt(cbor.AppendText(cbor.AppendMap(nil, 1), "op"), opError)
	return appendNotice(header, "error", name, message)
}

func appendNotice(dst []byte, key, name, message string) []byte {
	dst = appendText(cbor.AppendMap(dst, 1+countIf(message != "")), key, name)
	return appendOptionalText(dst, "message", message)
}

// AppendSeq appends the integer that belongs in a canonical frame's slot.
func AppendSeq(dst []byte, seq int64) []byte { return cbor.AppendInt(dst, seq) }

// AppendCanonical appends the frame of a #commit, #sync, #identity or #account,
// with every required field and no unknown one, but without the value of seq.
// That belongs at slot, counted from the start of the frame. A zero Time is
// written as now. It panics for the other kinds, which have no seq.
func (ev *Event) AppendCanonical(dst []byte, now time.Time) (out []byte, slot int) {
	out = ev.appendBeforeSeq(appendHeader(dst, ev.Kind))
	out = cbor.AppendText(out, "seq")
	slot = len(out) - len(dst)
	if !ev.Time.IsZero() {
		return ev.appendAfterSeq(out, ev.Time), slot
	}
	return ev.appendAfterSeq(out, now.Truncate(time.Millisecond)), slot
}

// nullSince first occurs after a canonical commit's seq where its since is.
const nullSince = "\x65blobs\x80\x65since" + cbor.Null

// FillSince returns a copy of what follows the seq in a canonical #commit, with a rev in place of its null since.
func FillSince(afterSeq []byte, since tid.TID) []byte {
	return bytes.Replace(afterSeq, []byte(nullSince), appendRev([]byte("\x65blobs\x80"), "since", since), 1)
}

func appendHeader(dst []byte, kind Kind) []byte {
	dst = appendText(cbor.AppendMap(dst, 2), "t", "#"+kind.String())
	return cbor.AppendInt(cbor.AppendText(dst, "op"), opMessage)
}

func (ev *Event) appendBeforeSeq(dst []byte) []byte {
	switch ev.Kind {
	case Commit:
		dst = cbor.AppendMap(dst, 11+countIf(!ev.PrevData.IsZero()))
		return appendRev(ev.appendOps(dst), "rev", ev.Rev)
	case Sync:
		dst = appendText(cbor.AppendMap(dst, 5+2*countIf(len(ev.Ops) > 0)), "did", ev.DID)
		if len(ev.Ops) > 0 {
			dst = ev.appendOps(dst)
		}
		return appendRev(dst, "rev", ev.Rev)
	case Identity:
		return appendText(cbor.AppendMap(dst, 3+countIf(ev.Handle != "")), "did", ev.DID)
	case Account:
		return appendText(cbor.AppendMap(dst, 4+countIf(ev.Status != "")), "did", ev.DID)
	}
	panic("event: a frame of kind " + ev.Kind.String() + " has no canonical form")
}

func (ev *Event) appendAfterSeq(dst []byte, at time.Time) []byte {
	if ev.Kind == Commit {
		dst = appendText(dst, "repo", ev.DID)
	}
	dst = appendTime(dst, at)
	switch ev.Kind {
	case Sync:
		dst = cbor.AppendBytes(cbor.AppendText(dst, "blocks"), ev.Blocks)
		if len(ev.Ops) > 0 {
			dst = cbor.AppendBytes(cbor.AppendText(dst, "records"), ev.Records)
		}
		return dst
	case Identity:
		return appendOptionalText(dst, "handle", ev.Handle)
	case Account:
		return appendOptionalText(cbor.AppendBool(cbor.AppendText(dst, "active"), ev.Active), "status", ev.Status)
	}
	dst = cbor.AppendArray(cbor.AppendText(dst, "blobs"), 0)
	dst = appendRev(dst, "since", ev.Since)
	dst = cbor.AppendBytes(cbor.AppendText(dst, "blocks"), ev.Blocks)
	dst = cbor.AppendCID(cbor.AppendText(dst, "commit"), &ev.Commit)
	dst = cbor.AppendBool(cbor.AppendText(dst, "rebase"), false)
	dst = cbor.AppendBool(cbor.AppendText(dst, "tooBig"), false)
	if ev.PrevData.IsZero() {
		return dst
	}
	return cbor.AppendCID(cbor.AppendText(dst, "prevData"), &ev.PrevData)
}

func (ev *Event) appendOps(dst []byte) []byte {
	dst = cbor.AppendArray(cbor.AppendText(dst, "ops"), len(ev.Ops))
	for i := range ev.Ops {
		dst = ev.Ops[i].appendTo(dst)
	}
	return dst
}

func (op *Op) appendTo(dst []byte) []byte {
	dst = cbor.AppendMap(dst, 3+countIf(op.Prev != nil))
	dst = cbor.AppendLink(cbor.AppendText(dst, "cid"), op.CID)
	dst = cbor.AppendText(cbor.AppendText(dst, "path"), op.Path)
	if op.Prev != nil {
		dst = cbor.AppendLink(cbor.AppendText(dst, "prev"), op.Prev)
	}
	return appendText(dst, "action", op.Action.String())
}

func appendText(dst []byte, key, value string) []byte {
	return cbor.AppendText(cbor.AppendText(dst, key), value)
}

func appendOptionalText(dst []byte, key, value string) []byte {
	if value == "" {
		return dst
	}
	return appendText(dst, key, value)
}

func appendRev(dst []byte, key string, rev tid.TID) []byte {
	dst = cbor.AppendText(dst, key)
	if rev == 0 {
		return append(dst, cbor.Null...)
	}
	return cbor.AppendText(dst, rev.Append(make([]byte, 0, tid.Size)))
}

// appendTime writes milliseconds, as most hosts do, unless that would lose
// microseconds.
func appendTime(dst []byte, at time.Time) []byte {
	text := at.UTC().AppendFormat(make([]byte, 0, 32), time.RFC3339) // any other layout takes several times as long
	point, fraction := len(text)-len("Z"), 1e6+int64(at.Nanosecond()/1000)
	if fraction%1000 == 0 {
		fraction /= 1000
	}
	text = strconv.AppendInt(text[:point], fraction, 10)
	text[point] = '.'
	return cbor.AppendText(cbor.AppendText(dst, "time"), append(text, 'Z'))
}

func countIf(present bool) int {
	if present {
		return 1
	}
	return 0
}

// ProgressFrame returns an #info which says that a filtered stream has passed a seq.
func ProgressFrame(seq int64) []byte {
	body := cbor.AppendInt(cbor.AppendText(cbor.AppendMap(appendHeader(nil, Info), 2), "seq"), seq)
	return appendText(body, "name", "Progress")
}
