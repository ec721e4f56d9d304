package frame

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/sim/record"
)

// ReadBlock parses a block of Jetstream's archive, once it is decompressed.
func ReadBlock(block []byte) ([]Row, error) {
	s := scanner{rest: block}
	number := func(width uint64) uint64 {
		var padded [8]byte
		copy(padded[:], s.take(width))
		return binary.LittleEndian.Uint64(padded[:])
	}
	count := number(4)
	if count > 1<<18 {
		return nil, fmt.Errorf("a block has %d rows", count)
	}
	numbers, texts := make([][9]uint64, count), make([][5][]byte, count)
	for column, width := range []uint64{8, 8, 8, 1, 1, 2, 1, 1, 4} {
		for i := range numbers {
			numbers[i][column] = number(width)
		}
	}
	for column := range 5 {
		for i := range texts {
			texts[i][column] = s.take(numbers[i][4+column])
		}
	}
	if s.bad || len(s.rest) > 0 {
		return nil, errors.New("a block's columns do not add up")
	}
	rows := make([]Row, count)
	for i, text := range texts {
		rows[i] = Row{Seq: int64(numbers[i][0]), DID: string(text[1])}
		if err := rows[i].fill(numbers[i][3], string(text[0])+"/"+string(text[2]), string(text[3]), text[4]); err != nil {
			return nil, fmt.Errorf("the row of seq %d: %w", rows[i].Seq, err)
		}
	}
	return rows, nil
}

func (r *Row) fill(kind uint64, path, rev string, payload []byte) error {
	r.Kind = map[uint64]record.Kind{1: record.Commit, 2: record.Commit, 3: record.Commit, 4: record.Identity, 5: record.Account, 6: record.Sync}[kind]
	if r.Kind == 0 || (kind == 3) != (len(payload) == 0) {
		return fmt.Errorf("it has kind %d, and %d bytes", kind, len(payload))
	}
	if r.Kind == record.Commit {
		parsed, err := syntax.ParseTID(rev)
		if r.Path, r.Rev = path, parsed.Integer(); len(payload) > 0 {
			digest := sha256.Sum256(payload)
			r.CID = record.ShortCID(digest[:])
		}
		return err
	}
	body, err := atdata.UnmarshalCBOR(payload)
	if err == nil && (body["did"] != r.DID || body["seq"] == nil || body["time"] == nil || r.Kind == record.Sync && (body["rev"] == nil || body["blocks"] == nil)) {
		err = errors.New("its body lacks a field")
	}
	r.Active, _ = body["active"].(bool)
	r.Status, _ = body["status"].(string)
	return err
}
