package crawling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

const newHost = "new.example.com"

func TestOneOfFewCandidatesIsTriedEveryMinute(t *testing.T) {
	now := time.Now()
	a := &admitter{running: make(chan struct{}, 1), tries: map[string]attempt{newHost: {wait: time.Hour, next: now.Add(time.Hour)}}}
	due, _ := a.sort([]model.Host{{Name: newHost, Added: now}}, now.Add(10*time.Second))
	require.Empty(t, due)
	due, _ = a.sort([]model.Host{{Name: newHost, Added: now}}, now.Add(time.Minute))
	require.Equal(t, []string{newHost}, due)
}

func TestOnlyAHostWithNothingToLoseIsDead(t *testing.T) {
	now := time.Now()
	long := now.Add(-deadHostLife - time.Minute)
	offline := model.HostReport{Host: 1, Since: long}
	require.True(t, isDead(model.Host{Added: long}, offline, now))
	for _, h := range []model.Host{{Added: now}, {Accounts: 1}, {Banned: true}, {Claimed: model.StreamPosition{Cursor: 1}}, {OwnLimits: model.Limits{Accounts: 5}}} {
		require.False(t, isDead(h, offline, now), h)
	}
	for _, report := range []model.HostReport{{}, {Host: 1, Since: now}, {Host: 1, Since: long, Connected: true}} {
		require.False(t, isDead(model.Host{Added: long}, report, now), report)
	}
}
