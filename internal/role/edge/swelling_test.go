package edge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/test/atptest"
)

func TestRecordsThatSwellComeWholeFromAnyCursor(t *testing.T) {
	t.Parallel()
	const flags = 160_000 // the most that the reference PDS takes
	w := startWorld(t)
	var frames [][]byte
	for i := range 6 {
		board := append(cbor.AppendArray([]byte("\xa1\x61a"), flags+i), strings.Repeat(cbor.False, flags+i)...)
		frames = append(frames, w.accounts[0].Commit(atptest.Write{Path: fmt.Sprint("test.game.board/", i), Record: board}).Frame(1), w.commit(w.accounts[1], 2, 100))
	}
	live := w.listen(t, "/subscribe", offerDeflate)
	w.emit(t, frames...)
	all := w.records(t, 0)
	require.Equal(t, flags, strings.Count(all[0].text, "false"))
	late, early := w.listen(t, "/subscribe?cursor=11", ""), w.listen(t, "/subscribe?cursor=0", "")
	late.expect(all[15:], nil)
	early.expect(all, nil)
	live.expect(all, nil)
}
