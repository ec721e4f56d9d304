//go:build regress

package stores

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// failReads has a file give EIO until mend is called.
func (w *world) failReads(n *harness.Node, path string) (mend func()) {
	if harness.Simulated() {
		n.Machine(w.T).SetDisk(kernel.Disk{Unreadable: path})
		return func() { n.Machine(w.T).SetDisk(kernel.Disk{}) }
	}
	tracer := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", fmt.Sprint(n.Pid()), "-P", path, "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO")
	require.NoError(w, tracer.Start())
	time.Sleep(time.Second)
	return func() { _, _ = tracer.Process.Signal(os.Interrupt), tracer.Wait() }
}

func TestAnErasureGivesUpNoParkedCommitThatADiskFailsToRead(t *testing.T) {
	for name, redacts := range map[string]bool{"with an erasure": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			n := w.add()
			w.send(1, 500)
			w.host.Send(t, w.author.AccountFrame(2, false, "deactivated"), nil)
			secret := w.send(20, 500)
			n.AwaitCursor(t, w.host.URL, 22)
			n.Stop(t) // which seals the extent
			n.Start(t)
			w.await(func(c wire.Cluster) bool { return c.Window.Rewritten >= 2 })
			w.host.ForgetAllBut(1)
			var parked string
			for _, path := range files(n) {
				if data, _ := os.ReadFile(path); bytes.Contains(data, secret) {
					parked = path
				}
			}
			mend := w.failReads(n, parked)
			if redacts {
				n.Do(t, "accounts", "redact", atptest.NewAccount("nobody").DID, "--yes", "--no-wait")
			}
			time.Sleep(time.Minute)
			mend()
			_, err := os.Stat(parked)
			t.Log("the file:", err, n.Do(t, "cluster", "status"))

			w.host.Send(t, w.author.AccountFrame(23, true, ""), w.author.Export(0))
			require.Len(t, w.relayed().Of(w.author.DID, harness.Commit), 21)
		})
	}
}
