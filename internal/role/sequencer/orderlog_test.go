package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestThePushedOrderIsTheOneThatIsRead(t *testing.T) {
	r := newRig(t, Config{})
	call(r, control.Lookup, alice.DID)
	feed := control.NewOrderFeed(r.Control)
	request := control.OrderRequest{Limit: 1, Wait: time.Millisecond}
	var pushed []model.Seq
	for range 3 {
		require.Equal(t, model.Sequenced, <-r.send())
		for want := len(r.orderLog()); len(pushed) < want; {
			reply, err := feed.Read(t.Context(), &request)
			require.NoError(t, err)
			for _, record := range reply.Records {
				pushed, request.After = append(pushed, record.First), record.Last()
			}
		}
	}
	require.Equal(t, r.orderLog(), pushed)

	request.After = pushed[0] // a reader may also go back
	reply, err := feed.Read(t.Context(), &request)
	require.NoError(t, err)
	require.Equal(t, pushed[1], reply.Records[0].First)
	require.Equal(t, pushed[1:len(pushed)-1], call(r, control.ReadOrder, control.OrderRequest{After: pushed[0]}).Cuts)
}
