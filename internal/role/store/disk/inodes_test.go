package disk_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// core/11.
func TestADiskWithFreeBytesAndNoInodesStaysFull(t *testing.T) {
	var spent atomic.Bool
	d := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && spent.Load() {
			return syscall.ENOSPC
		}
		return nil
	})), 0)
	spent.Store(true)
	require.NoError(t, d.Probe())
	for _, full := range []bool{true, true, false} {
		spent.Store(full)
		_ = d.Measure() // it may report that it can make no ballast
		require.Equal(t, full, d.Usage().Full)
	}
}
