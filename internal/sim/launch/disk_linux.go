package launch

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's struct seccomp_notif and struct seccomp_notif_resp.
type (
	notice struct {
		id uint64
		_  [72]byte
	}
	verdict struct {
		id    uint64
		_     int64
		_     int32
		flags uint32
	}
)

// watch starts a child whose every fsync and fdatasync first asks this process, which needs no privilege.
func (d *disk) watch(start func() (*Child, error)) (*Child, error) {
	var child *Child
	started := make(chan error)
	go func() {
		// The filter stays on this thread, and on what the thread starts.
		runtime.LockOSThread()
		// If the thread ended, so would any other child that it had started before it was locked.
		defer func() { select {} }()
		listener, err := filterSyncs()
		if err != nil {
			started <- fmt.Errorf("the fault slow_disk needs seccomp: %w", err)
			return
		}
		defer unix.Close(listener)
		child, err = start()
		started <- err
		if err == nil {
			d.serve(listener, child.exited)
		}
	}()
	err := <-started
	return child, err
}

func filterSyncs() (listener int, err error) {
	const isEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: isEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: isEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return 0, os.NewSyscallError("seccomp", errno)
	}
	return int(fd), nil
}

// serve lets each sync go ahead after its delay. A call fails only for a sync that was interrupted, which asks again.
func (d *disk) serve(listener int, exited <-chan struct{}) {
	var delayed sync.WaitGroup
	defer delayed.Wait()
	for {
		select {
		case <-exited:
			return
		default:
		}
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, 100); ready <= 0 {
			continue
		}
		var asked notice
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&asked))); errno != 0 {
			continue
		}
		delayed.Go(func() {
			time.Sleep(d.delay())
			answer := verdict{id: asked.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
		})
	}
}
