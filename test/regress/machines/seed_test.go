//go:build regress

package machines

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// The test starts copies of itself, which race on machines that differ.
func TestTheSeedDecidesEveryRace(t *testing.T) {
	if !kernel.Available() {
		t.Skip("only test/simulate can run it")
	}
	if os.Getenv("RACES") != "" {
		fmt.Printf("outcome %x\n", race())
		return
	}
	harness.NeedsReal(t, "copies of itself")
	outcome := func(env ...string) string {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(append(os.Environ(), "HARNESS_MODE=", "RACES=1", "ORDER=1", "TMPDIR="+t.TempDir()), env...)
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
		found := regexp.MustCompile(`outcome \w+`).Find(output)
		require.NotEmpty(t, found, "%s", output)
		return string(found)
	}
	first := outcome()
	require.Equal(t, first, outcome("GOGC=5"))
	require.Equal(t, first, outcome("GOGC=off"))
	require.NotEqual(t, first, outcome("ORDER=2"))
}

// race sums up who came first at timers, selects, a lock, a pool and a map of pointers.
func race() []byte {
	var (
		mu     sync.Mutex
		racers sync.WaitGroup
	)
	sum, seen, ready := sha256.New(), map[*[]byte]int{}, make(chan struct{})
	pool := sync.Pool{New: func() any { return new(rand.Text()) }}
	close(ready)
	for racer := range 200 {
		racers.Go(func() {
			for range 3 {
				select {
				case <-ready:
					time.Sleep(time.Millisecond)
				case <-ready:
					runtime.Gosched()
				}
				garbage := make([]byte, 256<<10)
				work := sha256.Sum256(garbage) // together, many of Go's time slices
				mu.Lock()
				text := pool.Get().(*string)
				seen[new(work[:])] = racer
				fmt.Fprint(sum, racer, *text)
				time.Sleep(time.Microsecond)
				pool.Put(text)
				mu.Unlock()
			}
		})
	}
	racers.Wait()
	for _, racer := range seen {
		_, _ = io.WriteString(sum, fmt.Sprint(racer))
	}
	return sum.Sum(nil)
}
