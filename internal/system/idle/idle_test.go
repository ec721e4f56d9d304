package idle

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHeldSocketWaitsForTakeOrTheRelease(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	socket, err := reader.SyscallConn()
	require.NoError(t, err)
	_, err = writer.WriteString("frame")
	require.NoError(t, err)

	var w Watcher
	woken := make(chan struct{}, 1)
	for _, taken := range []bool{true, false} {
		w.Hold(true)
		require.NoError(t, w.Notify(socket, func() { woken <- struct{}{} }))
		require.Never(t, func() bool { return len(woken) > 0 }, 20*time.Millisecond, time.Millisecond)
		if taken {
			wakes := w.Take()
			require.Len(t, wakes, 1)
			wakes[0]()
		}
		w.Hold(false)
		<-woken
		require.Empty(t, w.Take())
	}
}
