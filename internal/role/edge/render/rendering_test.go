package render

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/test/atptest"
)

func TestABlockOfRecordsIsBoundedByWhatItBecomes(t *testing.T) {
	const commits, paths, size = 8, 20, 100_000
	account, f := atptest.NewAccount("alice"), block.NewFramer()
	for seq := model.Seq(1); seq <= commits; seq++ {
		writes := make([]atptest.Write, paths)
		for i := range writes {
			writes[i] = atptest.Write{Path: fmt.Sprintf("a.b.c/%d-%d", seq, i), Record: atptest.Record(strings.Repeat("x", size))}
		}
		f.Add(block.Event{Seq: seq}, ws.OpBinary, false, account.Commit(writes...).Frame(seq))
	}
	source := f.Finish(block.Block{Last: commits})
	for after := model.Seq(0); after < commits; {
		b, err := Make(source, Form{Records: true}, after)
		require.NoError(t, err)
		require.Less(t, len(b.Data), fullRecords+(paths+1)*size)
		require.Equal(t, []int64{after, after + 1}, []int64{b.After, b.Events[0].Seq})
		require.Len(t, b.Events, paths*int(b.Last-after))
		after = b.Last
	}
}
