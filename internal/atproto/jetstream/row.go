package jetstream

import (
	"bytes"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
)

// Row is message i as the archive has it. It has no payload in place of a record that is missing, that is
// repeated too often, or whose CID a client could not work out.
func (e *Event) Row(i int, micros int64) Row {
	v := &e.view
	r := Row{Seq: micros, Micros: micros, DID: v.DID}
	if e.Kind(i) != event.Commit {
		r.Kind, r.Payload = e.body()
		return r
	}
	op := &v.Ops[i]
	r.Collection, r.Rkey, _ = bytes.Cut(op.Path, []byte("/"))
	r.Rev, r.Kind = v.Rev, [...]RowKind{event.Create: CreateRow, event.Update: UpdateRow, event.Delete: DeleteRow}[op.Action]
	if _, isCBOR := op.CID.CID(); isCBOR && r.HasRecord() {
		r.Payload, _ = e.record(i)
	}
	return r
}

func (e *Event) record(i int) ([]byte, error) {
	record, found := car.Find(e.blocks, e.view.Ops[i].CID)
	if !found {
		return nil, errAbsent
	}
	if event.Repeats(e.view.Ops, i) {
		if e.repeated += len(record.Data); e.repeated > event.MaxRepeatedBytes {
			return nil, errRepeated
		}
	}
	return record.Data, nil
}

// Overflows reports whether rows have been given without their records, since the commit repeats those too often.
func (e *Event) Overflows() bool { return e.repeated > event.MaxRepeatedBytes }

// body is that of the event's message on the whole feed.
func (e *Event) body() (RowKind, []byte) {
	v, count, fields := &e.view, 0, []byte(nil)
	key := func(name string) []byte { count++; return cbor.AppendText(fields, name) }
	text := func(name string, value []byte) {
		if len(value) > 0 {
			fields = cbor.AppendText(key(name), string(bytes.ToValidUTF8(value, []byte("\uFFFD"))))
		}
	}
	text("did", v.DID)
	text("rev", v.Rev)
	fields = cbor.AppendInt(key("seq"), e.seq)
	text("time", v.Time)
	kind := IdentityRow
	switch v.Kind {
	case event.Sync:
		var blocks []byte
		if whole, err := event.Parse(e.frame); err == nil {
			blocks = whole.Blocks
		}
		kind, fields = SyncRow, cbor.AppendBytes(key("blocks"), blocks)
	case event.Account:
		kind, fields = AccountRow, cbor.AppendBool(key("active"), v.Active)
		text("status", v.Status)
	default:
		text("handle", v.Handle)
	}
	return kind, append(cbor.AppendMap(nil, count), fields...)
}

// Deactivates reports an #account that is not active.
func (e *Event) Deactivates() bool { return e.view.Kind == event.Account && !e.view.Active }

// Deletes reports an #account that is deleted.
func (e *Event) Deletes() bool { return e.Deactivates() && string(e.view.Status) == "deleted" }

// AccountBody is the payload of a row for an #account.
func AccountBody(did string, active bool, status string, seq int64, at time.Time) []byte {
	e := Event{seq: seq}
	e.view.Kind, e.view.DID, e.view.Status, e.view.Time = event.Account, []byte(did), []byte(status), at.UTC().AppendFormat(nil, time.RFC3339)
	e.view.Active = active
	_, body := e.body()
	return body
}

// IdentityBody is the payload of a row for an #identity that gives no handle.
func IdentityBody(did string, seq int64, at time.Time) []byte {
	e := Event{seq: seq}
	e.view.Kind, e.view.DID, e.view.Time = event.Identity, []byte(did), at.UTC().AppendFormat(nil, time.RFC3339)
	_, body := e.body()
	return body
}
