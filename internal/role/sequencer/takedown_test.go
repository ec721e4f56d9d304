package sequencer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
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
