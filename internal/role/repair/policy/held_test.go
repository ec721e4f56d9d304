package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

func TestAHeldAccountThatWritesIsListed(t *testing.T) {
	host := model.Host{Name: "pds.test", Added: time.Unix(1_800_000_000, 0)}
	a, listed := model.Account{Identity: model.Identity{Host: host.Name}}, Answer{Rev: atptest.RevAt(host.Added.Add(time.Hour)), Commit: cid.Sum(nil)}
	require.True(t, Suspect(&a, listed, host))
	a.Held = true
	require.False(t, Suspect(&a, listed, host))
	require.True(t, Unnoted(&a, listed))
}
