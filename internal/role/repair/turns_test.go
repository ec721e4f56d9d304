package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestEveryConnectedHostHasItsTurn(t *testing.T) {
	for hosts, turns := range map[int]int{1: 1, 1999: 1, 3300: 2, 9300: 5, 200_000: 5} {
		for id := range model.HostID(20) {
			looks := 0
			for scan := 7; scan < 7+turns; scan++ {
				if !sitsOut(id, scan, hosts) {
					looks++
				}
			}
			require.Equal(t, 1, looks, "host %d of %d", id, hosts)
		}
	}
}
