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
	w.Add(recent, 0, time.Second, false)
	w.Add(ByHost{7: {NewAccounts: 29_000}}, 0, time.Minute, false)
	w.Add(ByHost{7: {NewAccounts: 29_000}, 8: {NewAccounts: 3}}, 0, time.Minute, false)
	leaders := w.Leaders(name)
	require.Equal(t, []control.Leader{{Host: "host7", Count: 58_000}, {Host: "host8", Count: 3}}, leaders.NewAccounts)
	require.Len(t, leaders.Events, 10)
	require.Equal(t, []string{"host99", "host90", "host0"}, []string{leaders.Events[0].Host, leaders.Events[9].Host, leaders.Bytes[0].Host})
	require.Equal(t, []Flood{{leaders.NewAccounts[0], "new accounts"}}, Floods(leaders))

	w.Add(nil, 0, control.TrafficWindow, false)
	require.Equal(t, control.Leaders{Span: control.TrafficWindow}, w.Leaders(name))
	require.Empty(t, w.sum)
}

func TestABacklogIsNoPartOfTheLiveRate(t *testing.T) {
	w := NewWindow()
	for range 180 {
		w.Add(ByHost{1: {Events: 30_000, Late: 29_990, Bytes: 150e6}}, 30_000, time.Second, false)
	}
	_, known := w.LiveRate()
	require.False(t, known)
	for range 5 {
		w.Add(ByHost{1: {Events: 30_000, Bytes: 150e6}}, 30_000, time.Second, false)
	}
	for range 30 {
		w.Add(ByHost{1: {Events: 1200, Late: 150, Refused: 50, Bytes: 6e6}}, 1150, time.Second, false)
	}
	rate, _ := w.LiveRate()
	require.InEpsilon(t, 1000, rate.Events, 1e-6)
	require.InEpsilon(t, 5e6, rate.Bytes, 1e-6)
}

func TestTheLiveRateDoesNotSinkWhileHostsAreThrottled(t *testing.T) {
	w := NewWindow()
	w.Add(ByHost{1: {Events: 3600, Bytes: 18e6}}, 3600, 30*time.Second, false)
	w.Add(ByHost{1: {Events: 60, Bytes: 3e5}}, 60, time.Minute, true)
	rate, _ := w.LiveRate()
	require.Equal(t, control.LiveRate{Events: 120, Bytes: 6e5}, rate)
}
