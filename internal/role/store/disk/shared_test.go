package disk_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestACopyWithDamageInAPageThatIsNotEditedGetsNoHeir(t *testing.T) {
	files, line := vfs.NewMem(), generations(1, 2)
	d := open(t, files, 0)
	require.NoError(t, d.Keep(line[0].id, line[0].file, false))
	damaged := allBytes(t, files, dir)
	damaged[8*model.PageSize] ^= 1
	put(t, files, dir+"/000000000001.v1", damaged)
	require.Error(t, line[1].amend(d, line[0]))
	require.NotContains(t, d.Copies(), line[1].id)
}
