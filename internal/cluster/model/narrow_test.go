package model

import (
	"bytes"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/test/atptest"
)

// With another dictionary, a node would silently expand other bytes.
func TestTheDictionaryIsThatOfVersion9(t *testing.T) {
	require.Equal(t, uint32(0x1fc5dd70), crc32.ChecksumIEEE(leanDictionary.Bytes()))
}

func FuzzAnyRecordSurvivesTheCut(f *testing.F) {
	for _, times := range []uint8{0, 1, 3, 255} {
		f.Add([]byte("text"), times)
		f.Add(leanDictionary.Bytes(), times)
	}
	f.Fuzz(func(t *testing.T, text []byte, times uint8) {
		text = bytes.Repeat(text[:min(len(text), 3000)], int(times))
		ev, err := event.Parse(atptest.NewAccount("author").Commit(atptest.Write{Path: "a.b.c/d", Record: atptest.Record(string(text))}).Frame(1))
		require.NoError(t, err)
		whole := Payload(nil).Append(ev, time.Unix(1e9, 0))
		lean, err := whole.Narrow(Selection{}.Lean())
		require.NoError(t, err)
		want, _, _ := whole.Next()
		want.After = atptest.AppendWithoutProof(nil, want.Before, want.After)
		got, _, err := lean.Next()
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.Equal(t, len(got.Before)+len(got.After), lean.FirstBytes())
	})
}
