package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOneOfFewCandidatesIsTriedEveryMinute(t *testing.T) {
	now := time.Now()
	a := &admitter{running: make(chan struct{}, 1), tries: map[string]attempt{newHost: {wait: time.Hour, next: now.Add(time.Hour)}}}
	due, _ := a.sort([]model.Host{{Name: newHost, Added: now}}, now.Add(10*time.Second))
	require.Empty(t, due)
	due, _ = a.sort([]model.Host{{Name: newHost, Added: now}}, now.Add(time.Minute))
	require.Equal(t, []string{newHost}, due)
}
