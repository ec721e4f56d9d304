package event_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
)

var (
	record      = []byte("\xa1\x61a\x01")
	samplePiece = &event.Piece{Part: event.LastRows, DID: "did:web:a.test", Rev: 1, Rows: []event.Row{
		{Path: "a.b.c/d", Link: cid.Sum(record).Link(), Record: record},
		{Path: "a.b.c/e", Link: cid.CID{7: 1}.Link(), Record: []byte{}},
	}}
)

// storedPiece is as version 6 wrote it.
var storedPiece = "\xa5\x61v\x01\x63did\x6edid:web:a.test\x63rev\x6d2222222222223\x64part\x03\x64rows\x82" +
	"\x82\x67a.b.c/d\x44\xa1\x61a\x01" + "\x83\x67a.b.c/e\x40\xd8\x2a\x58\x25\x00" + string(cid.CID{7: 1}.Link())

func TestTheStoredFormOfAPieceDoesNotChange(t *testing.T) {
	assert.Equal(t, storedPiece, string(samplePiece.Append(nil)))
	parsed, err := event.ParsePiece([]byte(storedPiece))
	require.NoError(t, err)
	assert.Equal(t, samplePiece, parsed)
}

func TestAPieceMayHaveMoreFieldsButNoHigherVersion(t *testing.T) {
	parsed, err := event.ParsePiece([]byte("\xa6" + storedPiece[1:] + "\x65later\x01"))
	require.NoError(t, err)
	assert.Equal(t, samplePiece, parsed)
	_, err = event.ParsePiece(bytes.Replace([]byte(storedPiece), []byte("v\x01"), []byte("v\x02"), 1))
	assert.ErrorContains(t, err, "run a newer driftwood")
}

func FuzzParsePiece(f *testing.F) {
	f.Add([]byte(storedPiece))
	f.Add((&event.Piece{Part: event.Opening, DID: "did:web:a.test", Rev: 1, Commit: record}).Append(nil))
	f.Fuzz(func(t *testing.T, stored []byte) {
		piece, err := event.ParsePiece(stored)
		if err != nil {
			return
		}
		var view event.View
		require.NoError(t, view.Load(piece.AppendFrame(nil, 1, time.Unix(1, 0))))
		require.Len(t, view.Ops, len(piece.Rows))
	})
}
