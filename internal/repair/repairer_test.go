package repair

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpareThreadsDoNotRaiseTheExportRate(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU() + 2))
	require.EqualValues(t, exportRatePerCore*runtime.NumCPU(), New(Config{}).exportRate.Limit())
}
