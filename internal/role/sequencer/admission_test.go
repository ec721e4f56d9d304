package sequencer

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestAHostThatIsMovedToIsAddedOnceItAnswers(t *testing.T) {
	var asked atomic.Int64
	var answers atomic.Bool
	r := newRig(t, Config{DescribeHost: func(context.Context, string) error {
		defer asked.Add(1)
		if !answers.Load() {
			return errors.New("no such host")
		}
		return nil
	}})
	require.Equal(t, model.Sequenced, <-r.send())
	moved := state.IdentityChange{DID: alice.DID, Identity: model.Identity{Host: newHost, Key: alice.Key}}
	_, err := r.leadership.Load().Commit(t.Context(), &state.Command{Identities: &state.Identities{Changes: []state.IdentityChange{moved}}})
	require.NoError(t, err)
	r.eventually(func() bool { return asked.Load() > 0 })
	_, err = try(r, control.GetHost, newHost)
	require.ErrorIs(t, err, control.ErrNotFound)

	answers.Store(true)
	r.eventually(func() bool {
		host, err := try(r, control.GetHost, newHost)
		return err == nil && host.Node != 0 && host.Accounts == 1
	})
}

func TestAHostsUseOfTheDiskOutlastsARestart(t *testing.T) {
	r := newRig(t, Config{})
	id := call(r, control.GetHost, oldHost).ID
	call(r, control.ReportHosts, []model.HostReport{{Host: id, Stored: 5e9, Recent: 1e9}})
	r.eventually(func() bool { return call(r, control.GetHost, oldHost).DiskUse.Bytes == 5e9 })
	r.restart()
	use := call(r, control.GetHost, oldHost).DiskUse
	use = use.Later(use.At.Add(time.Hour), model.Lifetimes{Kept: time.Hour, Recent: time.Hour / 2})
	require.InEpsilon(t, 5e9/2.718, use.Bytes, 0.01)
	require.InEpsilon(t, 1e9/7.389, use.Recent, 0.01)
}
