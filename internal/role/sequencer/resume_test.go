package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestALateWordDuringARollingUpgradeCostsNoJump(t *testing.T) {
	r := newRig(t, Config{})
	r.stop()
	r.config.Dir, r.config.Founders, r.config.ForceAlone = "fourth", nil, true
	machine, err := state.Open(r.config.FS, stateFolder(r.config.Dir), quiet)
	require.NoError(t, err)
	require.NoError(t, machine.Apply([]consensus.Entry{{Index: 1, Data: (&state.Command{Upgrade: model.Version4}).Encode()}}))
	require.NoError(t, machine.Close())

	r.beatsFrom = time.Now().Add(2 * rollCallTime)
	r.start()
	r.eventually(func() bool { return r.leadership.Load() != nil })
	require.Empty(t, r.state.Summary().Bounds.Jumps)
}

func TestEachJumpBeginsALaterHistory(t *testing.T) {
	r := newRig(t, Config{})
	call(r, control.ConfirmBounds, control.None{})
	first := r.beatReply().History
	require.NotZero(t, first.ID)
	r.restart()
	head := call(r, control.ConfirmBounds, control.None{}).Head
	second := r.beatReply().History
	require.Equal(t, head+1, second.Seq)
	require.NotEqual(t, first.ID, second.ID)
	require.True(t, second.After(first))
}
