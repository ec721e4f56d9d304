package memory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneReservationIsKeptForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var spare Spare
		defer spare.Drop()
		take := func(mark byte) (reserved []byte, found byte) {
			reserved, err := spare.Take(MiB)
			require.NoError(t, err)
			found, reserved[0] = reserved[0], mark
			return reserved, found
		}
		first, _ := take(1)
		second, _ := take(2)
		spare.Leave(first)
		spare.Leave(second)

		time.Sleep(spareFor - time.Second)
		kept, found := take(3)
		require.EqualValues(t, 1, found)
		other, found := take(4)
		require.Zero(t, found, "only one is kept")
		time.Sleep(2 * spareFor)
		require.EqualValues(t, 3, kept[0], "one that is in use stays")
		spare.Leave(kept)
		spare.Leave(other)

		time.Sleep(spareFor + time.Second)
		fresh, found := take(5)
		require.Zero(t, found)
		spare.Leave(fresh)
	})
}

func TestUnclearedMemoryHasExactlyItsRoom(t *testing.T) {
	for _, size := range []int{0, 1, 33, 40_000, MiB + 1} {
		room := Uncleared(size)
		require.NotNil(t, room)
		require.Empty(t, room)
		require.Equal(t, size, cap(room))
	}
}
