package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestConsumersThatStayLateStopBacklogsOnlyForAWhile(t *testing.T) {
	var s Stragglers
	view, now := cluster(3, 0), time.Unix(1e6, 0)
	after := func(length time.Duration, edges ...control.Audience) time.Duration {
		vitals := func(id model.NodeID) control.Vitals { return control.Vitals{Audience: edges[id-1]} }
		var all control.Audience
		for end := now.Add(length); now.Before(end); now = now.Add(50 * ms) {
			all = NearAudience(view, s.PassOver(view, vitals, now))
		}
		return all.Delay
	}
	const late = 1270 * ms
	prompt, some, all := control.Audience{Reading: 10}, control.Audience{Reading: 10, Slip: late}, control.Audience{Reading: 10, Delay: late, Slip: late}

	require.Equal(t, late, after(time.Minute, all, all, prompt), "most consumers are always waited for")
	require.Equal(t, time.Second, after(9*time.Second, all, prompt, prompt), "the last to recover gets its time")
	require.Zero(t, after(2*time.Second, all, prompt, prompt))
	require.Equal(t, time.Second, after(time.Second, all, some, prompt), "the other edges still count")

	after(time.Second, prompt, prompt, prompt)
	require.Equal(t, time.Second, after(9*time.Second, some, control.Audience{}, control.Audience{}))
	require.Zero(t, after(2*time.Second, some, control.Audience{}, control.Audience{}), "a few readers of a lone edge")
	require.Equal(t, time.Second, after(time.Second, all, prompt, prompt), "its other consumers still count")
}
