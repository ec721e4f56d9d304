package jetstream

import (
	"bytes"
	"iter"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
)

// maxDID is the protocol's limit, in bytes.
const maxDID = 2048

var inDID = func() (allowed [256]bool) {
	for _, c := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._:%-" {
		allowed[c] = true
	}
	return allowed
}()

// Subjects yields the accounts that a record in CBOR refers to: each text that is a DID, and the authority of each
// that is an at:// URI with one. They point into the record, and may repeat. Every valid DID among them is found, and so are
// a few invalid ones, which no filter can name.
func Subjects(record []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for text := range cbor.Texts(record) {
			if did := subjectIn(text); did != nil && !yield(did) {
				return
			}
		}
	}
}

func subjectIn(text []byte) []byte {
	text, isURI := bytes.CutPrefix(text, []byte("at://"))
	if !bytes.HasPrefix(text, []byte("did:")) {
		return nil
	}
	end := 0
	for end < len(text) && inDID[text[end]] {
		end++
	}
	ended := end == len(text) || isURI && (text[end] == '/' || text[end] == '?' || text[end] == '#')
	if !ended || end > maxDID {
		return nil
	}
	return text[:end:end]
}

// Subjects yields those of message i's record. Only a create or an update has one, and not a repeat that Append has just left out.
func (e *Event) Subjects(i int) iter.Seq[[]byte] { return Subjects(e.shownRecord(i)) }

func (e *Event) shownRecord(i int) []byte {
	var record car.Section
	if i < len(e.view.Ops) && e.view.Ops[i].CID != nil && (e.repeated <= event.MaxRepeatedBytes || !event.Repeats(e.view.Ops, i)) {
		record, _ = car.Find(e.blocks, e.view.Ops[i].CID)
	}
	return record.Data
}
