package repair

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpareThreadsDoNotRaiseTheExportRate(t *testing.T) {
	cores := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores + 2))
	require.EqualValues(t, exportRatePerCore*cores, New(Config{}).exportRate.Limit())
}
