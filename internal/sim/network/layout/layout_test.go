package layout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/scenario"
)

func TestEveryAccountHasOneHome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := scenario.Network{Hosts: rapid.IntRange(1, 200).Draw(t, "hosts")}
		n.Accounts = rapid.IntRange(n.Hosts, scenario.MaxAccounts).Draw(t, "accounts")
		l := layout.New(n)
		require.Equal(t, n.Accounts, l.Accounts())
		for host := range uint32(n.Hosts) {
			require.Positive(t, l.Size(host))
			require.Equal(t, host, l.Home(l.First(host)))
			require.Equal(t, host, l.Home(l.First(host)+uint32(l.Size(host))-1))
		}
	})
}

func TestFullSizeHasLargeAndSmallHosts(t *testing.T) {
	l := layout.New(scenario.Network{Hosts: 30_000, Accounts: 15_000_000})
	assert.Equal(t, 200_000, l.Size(0))
	assert.LessOrEqual(t, l.Size(2000), 10)
	assert.Equal(t, 1, l.Size(29_999))
}

func TestActivityIsSeededAndUneven(t *testing.T) {
	draw := func(seed uint64, zipf float64) (turns []layout.Turn, busiest int) {
		s := &scenario.Scenario{Seed: seed, Load: scenario.Load{Rate: 10_000, Duration: time.Second, Zipf: zipf}}
		activity, ok := layout.NewActivity(layout.New(scenario.Network{Hosts: 3, Accounts: 1000}), s, func(account uint32) bool { return account != 500 })
		require.True(t, ok)
		counts := make([]int, 1000)
		for turn := range activity.Live() {
			turns = append(turns, turn)
			counts[turn.Account]++
		}
		require.Zero(t, counts[500])
		return turns, slices.Max(counts)
	}
	first, busiest := draw(1, 1)
	again, _ := draw(1, 1)
	other, _ := draw(2, 1)
	assert.Equal(t, first, again)
	assert.NotEqual(t, first, other)
	assert.InEpsilon(t, 1003, busiest, 0.1, "ln 2 / ln 1001 of the commits")
	_, busiest = draw(1, 0)
	assert.Less(t, busiest, 30)
}
