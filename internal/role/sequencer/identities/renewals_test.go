package identities

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOnlyAnIdentityThatNothingSpeaksAgainstServesPastItsLifetime(t *testing.T) {
	now := time.Now()
	expired := model.Account{DID: "did:plc:a", Identity: model.Identity{Host: "pds.test"}, Resolved: now.Add(-model.IdentityLifetime - time.Hour)}
	require.True(t, mayServeExpired(&expired, now, 0))
	require.True(t, mayServeExpired(&expired, now, now.Add(-2*time.Hour).Unix()), "the state knows whether it is distrusted")
	require.False(t, mayServeExpired(&expired, now, now.Unix()), "the state has forgotten that")
	web, future := expired, expired
	web.DID, future.Resolved = "did:web:a.test", now.Add(time.Hour)
	require.False(t, mayServeExpired(&web, now, 0))
	require.False(t, mayServeExpired(&future, now, 0))
}
