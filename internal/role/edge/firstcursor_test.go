package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestALiveStartIsGivenItsCursor(t *testing.T) {
	t.Parallel()
	w, last := startWorld(t), testTimes.Micros(1)
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	w.log.mu.Lock()
	w.log.bounds.NextMicros = last + model.OpSpacing
	w.log.mu.Unlock()
	future := max(last, time.Now().UnixMicro()) + time.Minute.Microseconds()
	for target, want := range map[string][]byte{
		"/?wantedDids=did:web:quiet.test": event.ProgressFrame(1), "/?shard=1/2": event.ProgressFrame(1), "/v2": jetstream.ProgressV2(last),
		"/subscribe": jetstream.Progress(1, last), fmt.Sprint("/subscribe?cursor=", future): jetstream.Progress(1, last),
	} {
		require.Equal(t, string(want), string(w.open(t, target, "").message()), target)
	}
}

func TestAFutureTimeEndsAtTheHeadThatWasConfirmed(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	w.log.jump(1000)
	w.log.mu.Lock()
	confirmed := w.log.bounds
	w.log.mu.Unlock()
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	after, _, err := w.streams.Cache.Seek(t.Context(), confirmed, testTimes.End)
	require.NoError(t, err)
	require.Equal(t, confirmed.Head, after)
}
