package cli

import (
	"bufio"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// core/08.
func TestALogThatIsNotReadHoldsNobodyUp(t *testing.T) {
	unread, pipe, err := os.Pipe()
	require.NoError(t, err)
	defer unread.Close()
	defer pipe.Close()
	stderr := os.Stderr
	os.Stderr = pipe
	log := new(serveCommand).logger()
	os.Stderr = stderr

	logged := make(chan struct{})
	go func() {
		defer close(logged)
		for range 5000 {
			log.Info(strings.Repeat("x", 1000))
		}
	}()
	select {
	case <-logged:
	case <-time.After(20 * time.Second):
		t.Fatal("logging waits for the reader")
	}
	require.NoError(t, unread.SetReadDeadline(time.Now().Add(time.Minute)))
	for lines := bufio.NewScanner(unread); !strings.Contains(lines.Text(), "lines were dropped"); {
		require.True(t, lines.Scan())
	}
}
