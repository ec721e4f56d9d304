package render

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/test/atptest"
)

// story has a #sync and a commit that went out as one, before entries and with them, and then a piece of each part.
func story(t *testing.T, a *atptest.Account) *block.Block {
	commit, err := event.Parse(a.Post().Frame(1))
	require.NoError(t, err)
	record := atptest.Record("again")
	rows := []event.Row{{Path: "a.b.c/d", Link: cid.Sum(record).Link(), Record: record}, {Path: "a.b.c/e", Link: cid.Sum(record).Link(), Record: record}}
	var payload model.Payload
	for range 2 {
		payload = payload.Append(event.NewSync(a.DID, a.Head.Rev, a.CommitBlock), time.Now()).Append(commit, time.Now())
	}
	for _, piece := range []event.Piece{{Part: event.Owing}, {Part: event.Opening, Commit: a.CommitBlock}, {Part: event.Rows, Rows: rows}, {Part: event.LastRows}, {Part: event.Erased}} {
		piece.DID, piece.Rev = a.DID, a.Head.Rev
		payload = payload.AppendPiece(&piece)
	}
	f, seq := block.NewFramer(), model.Seq(0)
	for len(payload) > 0 {
		var stored model.StoredEvent
		stored, payload, err = payload.Next()
		require.NoError(t, err)
		if seq++; seq == 2 || seq == 4 {
			stored = stored.WithSince(model.AsPlainSync)
		}
		require.NoError(t, f.AddFrame(segment.Event{Seq: seq, Wall: 100 * seq, StoredEvent: stored}))
	}
	return f.Finish(block.Block{Last: seq, SpacedFrom: 3})
}

func texts(t *testing.T, source *block.Block, form Form) (messages []string) {
	b, err := Make(source, form, 0)
	require.NoError(t, err)
	for i := range b.Events {
		if frame := b.Frame(i); frame != nil {
			messages = append(messages, string(frame))
		}
	}
	return messages
}

func TestOnlyAnEntryGivesTheSecondVersionASync(t *testing.T) {
	a := atptest.NewAccount("alice")
	type message struct {
		Type                 string `json:"$type"`
		Seq                  int64
		DID, Name, Operation string
	}
	var got []message
	for _, text := range texts(t, story(t, a), Form{Records: true, V2: true}) {
		var envelope struct{ Payload message }
		require.NoError(t, json.Unmarshal([]byte(text), &envelope))
		assert.NotContains(t, text, "note")
		if strings.Contains(text, "#sync") {
			assert.Contains(t, text, `"rev":"`+a.Head.Rev.String()+`","seq":6,`)
			assert.Contains(t, text, `"blocks":{"$bytes":"`+base64.RawStdEncoding.EncodeToString(car.Single(a.CommitBlock))+`"}`)
		}
		_, envelope.Payload.Type, _ = strings.Cut(envelope.Payload.Type, "#")
		got = append(got, envelope.Payload)
	}
	owed := func(seq int64) message { return message{"info", seq, a.DID, "RecordsOwed", ""} }
	create := func(seq int64) message { return message{"commit", seq, a.DID, "", "create"} }
	assert.Equal(t, []message{owed(100), create(200), owed(201), create(400), owed(500), {"sync", 600, a.DID, "", ""}, create(700), create(702)}, got)
}

func TestNoOtherFeedShowsAPiece(t *testing.T) {
	source := story(t, atptest.NewAccount("alice"))
	assert.Len(t, texts(t, source, Form{Compression: Deflate}), 4)
	first := strings.Join(texts(t, source, Form{Records: true}), "")
	assert.Equal(t, []int{6, 4}, []int{strings.Count(first, `"kind"`), strings.Count(first, `"kind":"sync"`)})
}

func TestPiecesPassBetweenEdges(t *testing.T) {
	source, form := story(t, atptest.NewAccount("alice")), Form{Records: true, V2: true}
	packed, err := source.Pack(model.Selection{}.Lean())
	require.NoError(t, err)
	child, err := packed.Unpack()
	require.NoError(t, err)
	assert.Equal(t, texts(t, source, form), texts(t, child, form))
}
