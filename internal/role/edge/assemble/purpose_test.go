package assemble

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestOnlyTheLastSecondsAreReadWithoutYielding(t *testing.T) {
	for age, purpose := range map[time.Duration]rpc.Purpose{0: rpc.Rejoin, time.Minute: rpc.History} {
		plan := Plan{Last: 1, Records: []model.OrderRecord{{First: 1, Count: 1, Micros: time.Now().Add(-age).UnixMicro()}}}
		require.Equal(t, purpose, plan.Purpose(), age)
	}
}
