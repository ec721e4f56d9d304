package table

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// raft/01. Above 2 GiB of memory the ring is shorter than the journals that a start accepts. A small ring stands in for that.
func TestAJournalThatIsLongerThanTheRingIsNotReadIntoIt(t *testing.T) {
	r := open(t, vfs.NewMem(), ample)
	defer r.close()
	r.applyMany(upgradeAt)
	r.Stop()
	for r.layout.ring.head-r.layout.ring.tail < 2*hugePage+hugePage/2 {
		r.applyMany(1)
	}
	require.NoError(t, r.Flush())
	for pages, want := range map[int64]error{2: errTooLong, 3: errTooLong, 4: nil} {
		small, err := newRing(pages*hugePage - slack)
		require.NoError(t, err)
		ranges, err := r.openRanges(r.DB.Reader)
		require.NoError(t, err)
		l := newLayout(ranges, small)
		require.ErrorIs(t, r.readJournal(l), want, "%d pages", pages)
		require.NoError(t, l.close())
	}
}

// V29.
func TestAnApplyThatWaitsForAWriteBackCanBeInterrupted(t *testing.T) {
	r := open(t, vfs.NewMem(), tight)
	defer r.close()
	r.applyMany(upgradeAt)
	r.Stop() // as if no write-back found room
	for r.layout.ring.head-r.layout.ring.tail <= tight.Memory {
		r.applyMany(1)
	}
	applied := make(chan error)
	go func() { applied <- r.apply() }()
	r.Interrupt()
	require.ErrorIs(t, <-applied, context.Canceled)
}
