package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestANodeThatHasOnlyJustDiedIsWrittenOffByItsDrain(t *testing.T) {
	r := newRig(t, Config{})
	dying := model.Node{ID: 2, Addr: "b:1", Roles: model.Edge}
	inView := func() model.Node { n, _ := r.state.Summary().View.Node(dying.ID); return n }
	r.eventually(func() bool {
		r.Beat(&control.Heartbeat{Node: dying, Clock: time.Now()})
		return inView().ID != 0 && !inView().Down
	})
	call(r, control.Drain, control.NodeChange{Node: dying.ID})
	require.True(t, inView().WrittenOff)
}
