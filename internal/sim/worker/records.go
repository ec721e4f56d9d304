package worker

import (
	"encoding/gob"
	"errors"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/record"
)

// piecewise is an answer that is too large for one message, of which each end would hold a copy.
type piecewise interface {
	encode(*gob.Encoder) error
	decode(*gob.Decoder) error
}

func encode[Answer any](to *gob.Encoder, answer *Answer) error {
	if large, is := any(answer).(piecewise); is {
		return large.encode(to)
	}
	return to.Encode(answer)
}

func decode[Answer any](from *gob.Decoder, answer *Answer) error {
	if large, is := any(answer).(piecewise); is {
		return large.decode(from)
	}
	return from.Decode(answer)
}

type records []*consumer.Record

func (all *records) encode(to *gob.Encoder) error {
	err := to.Encode(len(*all))
	for _, r := range *all {
		rest := *r
		rest.Events, rest.Lines = nil, nil
		if err = errors.Join(err, to.Encode(&rest), record.WriteList(to, r.Events), record.WriteList(to, r.Lines)); err != nil {
			break
		}
	}
	return err
}

func (all *records) decode(from *gob.Decoder) error {
	var count int
	err := from.Decode(&count)
	for len(*all) < count && err == nil {
		r := new(consumer.Record)
		*all, err = append(*all, r), errors.Join(from.Decode(r), record.ReadList(from, &r.Events), record.ReadList(from, &r.Lines))
	}
	return err
}
