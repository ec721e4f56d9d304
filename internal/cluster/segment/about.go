package segment

import (
	"bytes"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// maxSubjects of one event are listed.
const maxSubjects = 1024

// about is what filters ask of an event's messages, in either version of the records feed. It points into the event.
type about struct {
	topics   [][]byte
	subjects []uint32

	frame    []byte
	messages jetstream.Event
}

// loadCommit is load for a commit that the encoder has just cut up, which is a tenth as dear.
func (a *about) loadCommit(parts *event.Parts) {
	a.topics, a.subjects = a.topics[:0], a.subjects[:0]
	for i, op := range parts.Ops {
		collection, _, _ := bytes.Cut(op.Path, []byte("/"))
		a.topics = append(a.topics, collection)
		if op.CID != nil && !event.Repeats(parts.Ops, i) {
			record, _ := car.Find(parts.Blocks, op.CID)
			jetstream.Subjects(record.Data)(a.addSubject)
		}
	}
}

func (a *about) load(ev *Event) {
	a.topics, a.subjects = a.topics[:0], a.subjects[:0]
	count, err := a.loadMessages(ev)
	if err != nil { // every reader must meet the fault
		a.topics = append(a.topics, []byte(AnyTopic))
	}
	for i := range count {
		a.topics = append(a.topics, a.messages.Topic(i))
		a.messages.Subjects(i)(a.addSubject)
	}
}

func (a *about) loadMessages(ev *Event) (int, error) {
	if !event.IsPiece(ev.Before) {
		after, aside := event.CutAside(ev.Before, ev.After)
		a.frame = append(event.AppendSeq(append(a.frame[:0], ev.Before...), ev.Seq), after...)
		return a.messages.Load(a.frame, aside, ev.Seq)
	}
	piece, err := event.ParsePiece(ev.After)
	if err != nil {
		return 0, err
	}
	if piece.Part == event.Owing { // filters take it for a sync
		piece.Part = event.Opening
	}
	a.frame = piece.AppendFrame(a.frame[:0], ev.Seq, time.UnixMicro(ev.Wall))
	return a.messages.Load(a.frame, nil, ev.Seq)
}

func (a *about) addSubject(did []byte) (more bool) {
	if len(a.subjects) == maxSubjects {
		a.topics = append(a.topics, []byte(AnyTopic))
		return false
	}
	a.subjects = append(a.subjects, model.ShardKey(string(did)))
	return true
}
