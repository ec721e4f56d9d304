package flow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheRoomForAPollStaysOpenAtABusyDirectoryAndClosesInAnOutage(t *testing.T) {
	const burst = 10 << 20
	for gap := pollSteps; gap <= 2*pollSteps; gap++ {
		room := pollRoom{most: 1 << 30}
		for step := range 10 * gap {
			if step%gap == 0 {
				room.confirm(burst)
			}
			room.step(&Pressure{Paced: true})
			require.True(t, step < gap || room.size >= burst, "step %d, with polls %d apart", step, gap)
		}
		for range len(room.lately) {
			room.step(&Pressure{Paced: true})
		}
		require.Zero(t, room.size)
	}
}
