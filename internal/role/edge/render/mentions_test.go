package render

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/test/atptest"
)

// listing returns a block whose one record is a list of texts.
func listing(t *testing.T, texts ...string) *block.Block {
	record := cbor.AppendArray([]byte("\xa1\x61a"), len(texts))
	for _, text := range texts {
		record = cbor.AppendText(record, text)
	}
	commit, err := event.Parse(atptest.NewAccount("lister").Commit(atptest.Write{Path: "a.b.c/d", Record: record}).Frame(1))
	require.NoError(t, err)
	stored, _, err := model.Payload(nil).Append(commit, time.Now()).Next()
	require.NoError(t, err)
	f := block.NewFramer()
	require.NoError(t, f.AddFrame(segment.Event{Seq: 1, Wall: 1, StoredEvent: stored}))
	return f.Finish(block.Block{Last: 1})
}

func TestEachOfManySubjectsIsListed(t *testing.T) {
	var dids []string
	for i := range 5000 {
		dids = append(dids, fmt.Sprint("did:web:", i, ".test"))
	}
	b, err := Make(listing(t, dids...), Form{Records: true}, 0)
	require.NoError(t, err)
	require.Len(t, b.Mentions, len(dids))
	for i, did := range dids {
		require.Equal(t, model.ShardKey(did), b.Mentions[i].ShardKey)
	}
}

func TestACrowdOfReplaysSharesAFewWorkspaces(t *testing.T) {
	source := listing(t, strings.Fields(strings.Repeat("did:a:b did:a:c ", 50_000))...)
	crowd := 8 * machine.Cores()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var replays sync.WaitGroup
	for range crowd {
		replays.Go(func() {
			_, err := Make(source, Form{Records: true}, 0)
			assert.NoError(t, err)
		})
	}
	replays.Wait()
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc)/crowd/len(source.Data), 15, "bytes for each of a frame")
}
