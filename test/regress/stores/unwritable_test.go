//go:build regress

package stores

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACopyThatCannotBeWrittenIsMadeOnAnotherStore(t *testing.T) {
	w := newWorld(t)
	w.add()
	w.add(storeOnly)
	harmed := w.add(storeOnly)
	w.save(1, 500)
	spare, path := w.add(storeOnly), files(harmed)[0]
	loop := filepath.Join(harmed.Data, "loop") // it cannot be opened, like a damaged inode
	require.NoError(t, os.Symlink(path, loop))
	require.NoError(t, os.Rename(loop, path))
	w.eventually("another copy", func() bool { return size(filepath.Join(spare.Data, "extents", filepath.Base(path))) > 0 })
}
