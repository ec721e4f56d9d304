//go:build regress

// Package machines shows, with small programs in place of relays, that each simulated fault really happens.
package machines

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

func TestMain(m *testing.M) { harness.Main(m) }

func newMachine(t *testing.T) *kernel.Machine { return harness.NewNode(t, "").Machine(t) }

// start gives a program a second, and keeps its process alive afterwards.
func start(m *kernel.Machine, program func()) *kernel.Process {
	p := m.Start(nil, io.Discard, func(ctx context.Context) { program(); <-ctx.Done() })
	time.Sleep(time.Second)
	return p
}

// Go begins its heap at a random address, which now and then is as low as a simulated descriptor's number.
func TestAPathAtALowAddressIsNoDescriptor(t *testing.T) {
	harness.NeedsSimulation(t)
	const low, size = 1 << 30, 4096
	page, err := unix.MmapPtr(-1, 0, unsafe.Add(nil, low), size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	*(*byte)(page) = '/'
	var usage unix.Statfs_t
	_, _, errno := syscall.Syscall(unix.SYS_STATFS, uintptr(page), uintptr(unsafe.Pointer(&usage)), 0)
	require.Zero(t, errno)
}

func TestAPowerCutLosesOnlyWhatIsNotSynced(t *testing.T) {
	synced, later := strings.Repeat("s", 1024), strings.Repeat("l", 2048)
	outcomes := map[string]bool{}
	for range 100 {
		dir := t.TempDir()
		path, renamed := filepath.Join(dir, "file"), filepath.Join(dir, "renamed")
		start(newMachine(t), func() {
			file, err := os.Create(path)
			assert.NoError(t, err)
			_, err = file.WriteString(synced)
			assert.NoError(t, err)
			assert.NoError(t, file.Sync())
			assert.NoError(t, volume.SyncFolder(vfs.Default, dir))
			_, err = file.WriteAt([]byte(later), 512)
			assert.NoError(t, err)
			assert.NoError(t, os.Rename(path, renamed))
		}).CutPower()
		names, err := filepath.Glob(filepath.Join(dir, "*"))
		require.NoError(t, err)
		require.Len(t, names, 1)
		data, err := os.ReadFile(names[0])
		require.NoError(t, err)
		require.Regexp(t, "^s{512}(s{512}|l{512})[l\x00]*$", string(data))
		outcomes[filepath.Base(names[0])] = true
		outcomes["all lost"] = outcomes["all lost"] || string(data) == synced
		outcomes["torn"] = outcomes["torn"] || strings.Contains(string(data), "\x00l")
	}
	require.Equal(t, map[string]bool{"file": true, "renamed": true, "all lost": true, "torn": true}, outcomes)
}

func TestASyncThatNeverEndedSavesNothing(t *testing.T) {
	lost := false
	for range 40 {
		m, path := newMachine(t), filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
		m.SetDisk(kernel.Disk{Stalled: true})
		start(m, func() {
			t.Error("the disk did not stall:", volume.Replace(path, func(w io.Writer) error { _, err := io.WriteString(w, "new"); return err }))
		}).CutPower()
		require.Equal(t, "old", read(t, path))
		_, err := os.Stat(path + volume.DraftSuffix)
		lost = lost || err != nil
	}
	require.True(t, lost)
}

func read(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestAKillKeepsWritesFreesLocksAndRunsNothingDeferred(t *testing.T) {
	m, dir := newMachine(t), t.TempDir()
	path, lock := filepath.Join(dir, "file"), filepath.Join(dir, "lock")
	p := start(m, func() {
		defer os.Remove(path)
		held, err := vfs.Default.Lock(lock)
		assert.NoError(t, err)
		defer held.Close()
		assert.NoError(t, os.WriteFile(path, []byte("unsynced"), 0o600))
		time.Sleep(time.Minute)
	})
	_, err := vfs.Default.Lock(lock)
	require.Error(t, err)
	p.Kill()
	time.Sleep(time.Hour)
	require.Equal(t, "unsynced", read(t, path))
	_, err = vfs.Default.Lock(lock)
	require.NoError(t, err)

	m.SetDisk(kernel.Disk{Full: true})
	start(m, func() { err = os.WriteFile(path, []byte("more"), 0o600) })
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestAPauseStopsEveryKindOfWait(t *testing.T) {
	var woken atomic.Int64
	p := start(newMachine(t), func() {
		time.AfterFunc(time.Minute, func() { woken.Add(1) })
		go func() { time.Sleep(time.Minute); woken.Add(1) }()
		go func() { <-time.After(time.Minute); woken.Add(1) }()
		select {
		case <-time.Tick(time.Minute):
		case <-time.After(time.Hour):
		}
		woken.Add(1)
	})
	resume := p.Pause()
	time.Sleep(2 * time.Minute)
	require.Zero(t, woken.Load())
	resume()
	time.Sleep(time.Millisecond)
	require.EqualValues(t, 4, woken.Load())
}

func TestAWrongClockMovesOnlyItsOwnWallTime(t *testing.T) {
	m := newMachine(t)
	var before, after time.Time
	start(m, func() { before, after = time.Now(), <-time.After(time.Minute) })
	m.SetClock(-time.Hour)
	time.Sleep(time.Minute)
	require.Equal(t, time.Minute, after.Sub(before))
	require.Equal(t, time.Minute-time.Hour, after.Round(0).Sub(before))
	require.Equal(t, time.Minute+time.Second, time.Now().Round(0).Sub(before))
}

// connect returns the test's end of a connection, and the machine that echoes at the other.
func connect(t *testing.T) (net.Conn, *kernel.Process, string) {
	address := harness.FreeAddress(t)
	p := start(newMachine(t), func() {
		listener, err := net.Listen("tcp", address)
		assert.NoError(t, err)
		conn, err := listener.Accept()
		assert.NoError(t, err)
		_, _ = io.Copy(conn, conn)
	})
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn, p, address
}

func TestPeersHearOfAKillButNotOfAPowerCut(t *testing.T) {
	conn, p, address := connect(t)
	p.Kill()
	_, err := conn.Read(make([]byte, 1))
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = net.Dial("tcp", address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	conn, p, address = connect(t)
	p.CutPower()
	_, err = conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = net.DialTimeout("tcp", address, time.Minute)
	require.ErrorContains(t, err, "timeout")
}

func TestAPeerThatDoesNotReadHoldsUpItsWriter(t *testing.T) {
	conn, p, _ := connect(t)
	p.Pause()
	n, err := conn.Write(make([]byte, 8<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Equal(t, 2<<20, n)
}

func TestAWriteToAClosedPeerCostsWhatItHadYetToSend(t *testing.T) {
	harness.NeedsSimulation(t)
	for pings, want := range map[bool]int{false: 100_000, true: 1000} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(1000))
		served, err := listener.Accept()
		require.NoError(t, err)
		_, err = served.Write(make([]byte, 100_000))
		require.NoError(t, errors.Join(err, served.Close()))
		if pings {
			_, err = conn.Write([]byte("ping"))
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		got, err := io.ReadAll(conn)
		require.Equal(t, want, len(got))
		require.Equal(t, pings, errors.Is(err, syscall.ECONNRESET))
	}
}

func TestALinkHoldsBytesUntilItIsMended(t *testing.T) {
	_, _, callee := connect(t)
	_, _, caller := connect(t)
	took := func() (took time.Duration) {
		start(harness.Machine(t, caller), func() {
			began := time.Now()
			_, err := net.Dial("tcp", callee)
			assert.NoError(t, err)
			took = time.Since(began)
		})
		harness.Mend(t)
		time.Sleep(time.Second)
		return took.Round(10 * time.Millisecond)
	}
	require.Zero(t, took())
	harness.SetOneWay(t, kernel.Link{Delay: 200 * time.Millisecond}, []string{callee}, []string{caller})
	require.Equal(t, 200*time.Millisecond, took())
	harness.Cut(t, caller, callee)
	require.Equal(t, time.Second, took())
}

func TestANarrowLinkIsSlowUntilItIsMendedAndNoLonger(t *testing.T) {
	_, _, caller := connect(t)
	callee := harness.FreeAddress(t)
	const piece, pieces = 1000, 2000
	var received atomic.Int64
	start(newMachine(t), func() {
		listener, err := net.Listen("tcp", callee)
		assert.NoError(t, err)
		conn, err := listener.Accept()
		assert.NoError(t, err)
		for range pieces {
			_, err := io.ReadFull(conn, make([]byte, piece))
			assert.NoError(t, err)
			received.Add(1)
		}
	})
	harness.SetOneWay(t, kernel.Link{BytesPerSecond: 20 * piece}, []string{caller}, []string{callee})
	start(harness.Machine(t, caller), func() {
		conn, err := net.Dial("tcp", callee)
		assert.NoError(t, err)
		for range pieces {
			_, err := conn.Write(make([]byte, piece))
			assert.NoError(t, err)
		}
	})
	harness.SetOneWay(t, kernel.Link{}, []string{callee}, []string{caller}) // a change of another link frees nothing
	time.Sleep(9 * time.Second)
	require.InDelta(t, 200, received.Load(), 1)
	harness.Mend(t)
	time.Sleep(time.Millisecond)
	require.EqualValues(t, pieces, received.Load())
}
