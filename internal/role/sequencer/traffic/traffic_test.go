package traffic

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func name(id model.HostID) string { return fmt.Sprint("host", id) }

func TestTenHostsLeadUntilTheirTrafficLeavesTheWindow(t *testing.T) {
	w, recent := NewWindow(), ByHost{}
	for id := range model.HostID(100) {
		recent[id] = model.Traffic{Events: int64(id), Bytes: int64(100 - id)}
	}
	w.Add(recent, time.Second)
	w.Add(ByHost{7: {NewAccounts: 29_000}}, time.Minute)
	w.Add(ByHost{7: {NewAccounts: 29_000}, 8: {NewAccounts: 3}}, time.Minute)
	leaders := w.Leaders(name)
	require.Equal(t, []control.Leader{{Host: "host7", Count: 58_000}, {Host: "host8", Count: 3}}, leaders.NewAccounts)
	require.Len(t, leaders.Events, 10)
	require.Equal(t, []string{"host99", "host90", "host0"}, []string{leaders.Events[0].Host, leaders.Events[9].Host, leaders.Bytes[0].Host})
	require.Equal(t, []Flood{{leaders.NewAccounts[0], "new accounts"}}, Floods(leaders))

	w.Add(nil, control.TrafficWindow)
	require.Zero(t, w.Leaders(name))
	require.Empty(t, w.sum)
}

func TestABacklogIsNoPartOfTheLiveRate(t *testing.T) {
	w := NewWindow()
	for range 180 {
		w.Add(ByHost{1: {Events: 30_000, Late: 29_990, Bytes: 150e6}}, time.Second)
	}
	require.Zero(t, w.LiveRate())
	for range 5 {
		w.Add(ByHost{1: {Events: 30_000, Bytes: 150e6}}, time.Second)
	}
	for range 30 {
		w.Add(ByHost{1: {Events: 1200, Late: 150, Refused: 50, Bytes: 6e6}}, time.Second)
	}
	require.InEpsilon(t, 1000, w.LiveRate().Events, 1e-6)
	require.InEpsilon(t, 5e6, w.LiveRate().Bytes, 1e-6)
}
