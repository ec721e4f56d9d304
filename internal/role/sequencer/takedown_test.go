package sequencer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestARemovedHostIsRestoredAmongManyTakedowns(t *testing.T) {
	r := newRig(t, Config{})
	require.Equal(t, model.Sequenced, <-r.send())
	call(r, control.TakeDownHost, control.HostTakedown{Host: oldHost})
	call(r, control.Moderate, control.Moderation{Action: control.BanHost, Subject: oldHost, Undo: true})
	call(r, control.Moderate, control.Moderation{Action: control.RemoveHost, Subject: oldHost})
	for _, method := range []string{"aaa", "web"} {
		var others control.Import
		for i := range control.MaxPage {
			others.Takedowns = append(others.Takedowns, fmt.Sprint("did:", method, ":", i))
		}
		call(r, control.ImportSettings, others)
	}
	restored := 0
	for request, more := (control.HostTakedown{Host: oldHost, Undo: true}), true; more; more = request.After != "" {
		page := call(r, control.TakeDownHost, request)
		restored, request.After = restored+page.Accounts, page.Next
	}
	require.Equal(t, 1, restored)
	_, err := try(r, control.TakeDownHost, control.HostTakedown{Host: "mistyped.example", Undo: true})
	require.ErrorIs(t, err, control.ErrNotFound)
}

func TestADropNeverTakesAHostsReaderBack(t *testing.T) {
	r := newRig(t, Config{})
	position := func() model.StreamPosition { return call(r, control.GetHost, oldHost).Position }
	r.eventually(func() bool {
		_, err := try(r, control.DropThrough, control.Drop{Host: oldHost, Through: 20, Digest: 7})
		return err == nil
	})
	at20 := model.StreamPosition{Epoch: 1, Cursor: 20, Digest: 7}
	require.Equal(t, at20, position())

	call(r, control.DropThrough, control.Drop{Host: oldHost, From: model.StreamPosition{Epoch: 1, Cursor: 10}, Through: 15})
	require.Equal(t, at20, position(), "the reader passed it during the search")
	call(r, control.DropThrough, control.Drop{Host: oldHost, From: at20, Through: 3})
	require.Equal(t, model.StreamPosition{Epoch: 2, Cursor: 3}, position(), "the host has a new stream")
}

func TestANewLeaderKnowsTheLiveRate(t *testing.T) {
	r, rate := newRig(t, Config{}), control.LiveRate{Events: 120, Bytes: 6e5}
	r.eventually(func() bool { return r.state.Summary().View.Reached(model.NewestVersion) })
	_, err := r.leadership.Load().Commit(t.Context(), &state.Command{Hosts: &state.HostChanges{Rate: &rate}})
	require.NoError(t, err)
	r.restart()
	r.eventually(func() bool { return call(r, control.GetStatus, control.None{}).LiveRate == rate })
}
